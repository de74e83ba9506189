package pool

// ForgetSettings must follow a statement that changes a setting of the session. The next holder then gets its settings anew.
func (c *Connection) ForgetSettings() { c.settingsSQL = "unknown" }
