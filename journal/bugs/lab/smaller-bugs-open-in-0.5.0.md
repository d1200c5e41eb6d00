# Eight smaller bugs of 0.4.0 are fixed

Each has its own page, which is named after its test.
