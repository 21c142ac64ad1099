#!/usr/bin/env python3
"""After a secret has been rotated out, a gateway still opens the TLS tickets that it made with that secret.

--control: the gateway is restarted too.
"""

import socket
import ssl
import subprocess
import time

from launcher import Stage, eventually, is_listening, judge, require
from studio import CONTROL, HEAD, small_world

CERTIFICATE = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out cert.pem"


def check():
    with Stage() as stage:
        world = small_world(stage, HEAD + "export const hero = table({ id: t.key() });")
        subprocess.run(CERTIFICATE.split(), cwd=stage.folder, capture_output=True, check=True)
        stage.write("secrets.toml", 'signing-secret = "the secret that leaks, which is long enough"')
        flags = "--tls-cert", "cert.pem", "--tls-key", "key.pem", "--secrets-file", "secrets.toml"
        port = world.serve("gateway", stage.ports.pop(0), ("secret",), *flags)
        context = ssl.create_default_context(cafile=stage.folder / "cert.pem")
        context.check_hostname, context.maximum_version = False, ssl.TLSVersion.TLSv1_2

        def shake_hands(session=None):
            require(eventually(lambda: is_listening(port), 30), "the gateway does not listen")
            with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 20), session=session) as tls:
                return tls.session, tls.session_reused

        session, _ = shake_hands()
        stage.write("secrets.toml", 'signing-secret = "the secret that replaces it, also long enough"')
        time.sleep(5)
        if CONTROL:
            world.kill(port)
            world.restart(port)
        is_resumed = shake_hands(session)[1]
        return not is_resumed, f"the earlier secret's ticket is {'taken' if is_resumed else 'refused'}"


judge(check)
