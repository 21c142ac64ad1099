"""The edges' TLS certificates."""

import os
import ssl

import trustme


class Certificates:
    """An authority that every client of this process and of its children trusts, and the files that the edges read."""

    def __init__(self, folder):
        self.authority, self.chain, self.key = trustme.CA(), folder / "chain.pem", folder / "key.pem"
        self.authority.cert_pem.write_to_path(folder / "authority.pem")
        os.environ["SSL_CERT_FILE"] = str(folder / "authority.pem")
        self.issue()

    def issue(self):
        """Writes a new pair, and returns its certificate in DER."""
        leaf = self.authority.issue_cert("127.0.0.1")
        leaf.private_key_pem.write_to_path(self.key)
        leaf.cert_chain_pems[0].write_to_path(self.chain)
        return ssl.PEM_cert_to_DER_cert(self.chain.read_text())
