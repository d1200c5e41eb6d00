# A renewed certificate that could not be loaded was passed over in silence

**Found by.** A model that replaced a gateway's certificate, and not its key.

**How it showed.** The old pair stayed in use, with no line in the log and no metric. A file of 6 GB crashed the start.

**Cause.** The error was dropped, since a renewal replaces one file after the other. The files were read whole.

**Fix.** Two failures in a row are logged, and raise `tidewater_gateway_certificate_stuck`, which has an alert. A scrape reads the files too, since callers may keep their connections for days.
`/readyz` stays 200: every gateway gets the same bad renewal, and the old pair still works. A file may have 1 MiB.

**Test.** `TestARenewedCertificateIsServed`, `deploy/alerts_test.yml`, and the find's script.

**Cost.** None.
