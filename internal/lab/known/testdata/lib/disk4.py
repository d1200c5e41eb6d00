"""A small S3 server on loopback, in memory, for scripts about buckets. It checks no signature."""
import hashlib, http.server, json, os, re, threading, time, urllib.parse, uuid

os.environ.update(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any")


class S3:
    """One bucket. `objects` maps keys to bytes. `hook(method, key)` may sleep, and may return (status, code) to fail a request."""

    def __init__(self):
        self.objects, self.uploads, self.hook, self.exists, self.requests = {}, {}, None, True, []
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True
            log_message = lambda *_: None
            do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = lambda self: bucket._serve(self)

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024
            handle_error = lambda *_: None

        self.server = Server(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}/history"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def keys(self, folder):
        return sorted(key for key in list(self.objects) if f"/{folder}/" in key)

    def give(self, folder, **settings):
        path = folder / "node.json"
        path.write_text(json.dumps({**json.loads(path.read_text()), "bucket": {"url": self.url, "region": "here", **settings}}))

    def _serve(self, h):
        url = urllib.parse.urlsplit(h.path)
        key, query = urllib.parse.unquote(url.path[1:].partition("/")[2]), dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        body = h.rfile.read(int(h.headers.get("Content-Length", 0)))
        if h.headers.get("X-Amz-Content-Sha256", "").startswith("STREAMING-"):
            chunks, at = [], 0
            while size := int(body[at:(line := body.index(b"\r\n", at))].split(b";")[0], 16):
                chunks.append(body[line + 2:line + 2 + size])
                at = line + 4 + size
            body = b"".join(chunks)

        def send(status, data=b"", **headers):
            data = data.encode() if isinstance(data, str) else data
            h.send_response(status)
            for name, value in {"Content-Length": len(data), "ETag": '"0"', "Last-Modified": h.date_time_string(), **headers}.items():
                h.send_header(name.replace("_", "-"), value)
            h.end_headers()
            h.wfile.write(data)

        fail = lambda status, code: send(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>")
        self.requests.append((time.time(), h.command, key))
        if failure := self.hook and self.hook(h.command, key):
            return fail(*failure)
        if not self.exists:
            return fail(404, "NoSuchBucket")
        if "location" in query:
            send(200, "<LocationConstraint>here</LocationConstraint>")
        elif "uploads" in query:
            self.uploads[number := uuid.uuid4().hex] = {}
            send(200, f"<InitiateMultipartUploadResult><Bucket>history</Bucket><Key>{key}</Key><UploadId>{number}</UploadId></InitiateMultipartUploadResult>")
        elif "uploadId" in query and query["uploadId"] not in self.uploads:
            fail(404, "NoSuchUpload")
        elif "uploadId" in query and h.command == "PUT":
            self.uploads[query["uploadId"]][int(query["partNumber"])] = body
            send(200, ETag=f'"{hashlib.md5(body).hexdigest()}"')
        elif "uploadId" in query:
            parts = self.uploads.pop(query["uploadId"])
            if h.command == "DELETE":
                return send(204)
            self.objects[key] = b"".join(parts[number] for number in sorted(parts))
            send(200, f"<CompleteMultipartUploadResult><Bucket>history</Bucket><Key>{key}</Key><ETag>0</ETag></CompleteMultipartUploadResult>")
        elif h.command == "PUT":
            self.objects[key] = body
            send(200)
        elif not key:
            listed = (f"<Contents><Key>{k}</Key><Size>{len(v)}</Size></Contents>" for k, v in sorted(self.objects.copy().items()) if k.startswith(query.get("prefix", "")))
            send(200, f"<ListBucketResult>{''.join(listed)}</ListBucketResult>")
        elif (data := self.objects.get(key)) is None:
            fail(404, "NoSuchKey")
        elif span := re.fullmatch(r"bytes=(\d+)-(\d+)", h.headers.get("Range", "")):
            first, end = int(span[1]), min(int(span[2]) + 1, len(data))
            send(206, data[first:end], Content_Range=f"bytes {first}-{end - 1}/{len(data)}") if first < end else fail(416, "InvalidRange")
        else:
            send(200, data)
