"""A minimal in-memory S3 server on loopback: GET, and PUT with `If-None-Match`."""

import hashlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class S3Server:
    """`intercept_request(method, path, body)` may block, or return a status code that replaces the request."""

    def __init__(self, port):
        self.objects, self.intercept_request, lock, server = {}, lambda *_: None, threading.Lock(), self
        self.environment = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "NO_PROXY": "127.0.0.1",
        }

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def send_reply(self, status_code, content=b""):
                try:
                    self.send_response(status_code)
                    self.send_header("Content-Length", str(len(content)))
                    self.send_header("ETag", f'"{hashlib.md5(content).hexdigest()}"')
                    self.send_header("Last-Modified", self.date_time_string())
                    self.end_headers()
                    self.wfile.write(content)
                except OSError:
                    self.close_connection = True

            def do_GET(self):
                if status_code := server.intercept_request("GET", self.path, b""):
                    return self.send_reply(status_code)
                content = server.objects.get(self.path)
                self.send_reply(404) if content is None else self.send_reply(200, content)

            def do_PUT(self):
                content = self.rfile.read(size_bytes := int(self.headers["Content-Length"]))
                if len(content) < size_bytes:
                    return self.send_reply(400)
                if status_code := server.intercept_request("PUT", self.path, content):
                    return self.send_reply(status_code)
                with lock:
                    is_refused = self.headers.get("If-None-Match") == "*" and self.path in server.objects
                    if not is_refused:
                        server.objects[self.path] = content
                self.send_reply(412 if is_refused else server.intercept_request("STORED", self.path, content) or 200)

        self.http_server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
        self.http_server.handle_error = lambda *_: None
        threading.Thread(target=self.http_server.serve_forever, daemon=True).start()
