package experiment

// WaitForStandbys is waitForStandbys.
var WaitForStandbys = waitForStandbys
