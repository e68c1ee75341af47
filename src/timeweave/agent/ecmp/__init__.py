"""Which links datagrams take where switches hash, and how they are kept off some."""
