# A gateway that was told to stop cut off an upload

Found by an independent test of the gateway, by a model. Eleven seconds after SIGTERM, a request whose body was still arriving lost its
connection with no answer. The stop waited for `--timeout` and a second, but that bounds one exchange with the nodes. A body may take
60 s, and a write may make several exchanges.

The stop now waits as long as the server's own limits let a request be answered: 125 s. `TestGateway/stop_during_an_upload` failed before.

**Cost.** A slow caller can hold up a stop for that long. With none, the gateway exits as soon as before.
