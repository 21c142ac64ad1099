"""An S3 server in memory, which can be made to fail."""

import hashlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape


def serve(port, handler):
    server = ThreadingHTTPServer(("127.0.0.1", port), handler)
    server.daemon_threads, server.handle_error = True, lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


class Bucket:
    """One bucket of S3 on loopback. `fault(method, key)` may return a status and an error's code to answer with."""

    def __init__(self, stage):
        self.objects, self.lock, self.fault, self.requests = {}, threading.Lock(), lambda method, key: None, []
        self.port, bucket = stage.ports.pop(0), self
        self.env = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "NO_PROXY": "127.0.0.1",
            "no_proxy": "127.0.0.1",
        }

        class Handler(BaseHTTPRequestHandler):
            protocol_version, wbufsize = "HTTP/1.1", -1

            def log_message(self, *_):
                pass

            def answer(self):
                url = urlsplit(self.path)
                key = unquote(url.path).lstrip("/").partition("/")[2]
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                query = {name: values[0] for name, values in parse_qs(url.query).items()}
                bucket.requests.append((self.command, key or "?" + query.get("prefix", "")))
                fault = bucket.fault(self.command, key)
                with bucket.lock:
                    status, reply = (
                        failure(*fault) if fault else bucket.act(self.command, key, query, self.headers, body)
                    )
                    tag = hashlib.md5(bucket.objects.get(key, b"")).hexdigest()
                self.send_response(status)
                self.send_header("Content-Length", len(reply))
                self.send_header("ETag", f'"{tag}"')
                self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else reply)

            do_GET = do_HEAD = do_PUT = do_DELETE = answer

        serve(self.port, Handler)

    def size(self):
        with self.lock:
            return sum(map(len, self.objects.values()))

    def act(self, method, key, query, headers, body):
        if method == "PUT":
            if headers.get("If-None-Match") == "*" and key in self.objects:
                return failure(412, "PreconditionFailed")
            self.objects[key] = body
            return 200, b""
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, b""
        if key:
            return (200, self.objects[key]) if key in self.objects else failure(404, "NoSuchKey")
        prefix, items = query.get("prefix", ""), {}
        for name in sorted(name for name in self.objects if name.startswith(prefix)):
            first, slash, _ = name[len(prefix) :].partition("/")
            data = self.objects[name]
            items[first + slash] = (
                f"<CommonPrefixes><Prefix>{escape(prefix + first)}/</Prefix></CommonPrefixes>"
                if slash
                else f"<Contents><Key>{escape(name)}</Key><Size>{len(data)}</Size><ETag>{hashlib.md5(data).hexdigest()}</ETag>"
                "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            )
        return 200, f"<ListBucketResult>{''.join(items.values())}</ListBucketResult>".encode()


def failure(status, code):
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
