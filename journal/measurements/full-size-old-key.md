# The full-size move under statements with only the old key

## Question

Where does the time of `bench full --separate-hosts --old-key-only` go: 200 GB from 16 to 64 shards with 3 replicas and default settings?
How far is it from the hardware's limit, and does the application notice it? One machine cannot hold the data or separate the move's load from the serving primaries.
