"""An authority of the tests' own, and a server's certificate from it."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

PEM = serialization.Encoding.PEM


class Files(NamedTuple):
    authority: Path
    cert: Path
    key: Path


def issue(folder, host="localhost"):
    folder.mkdir()
    files, now = Files(*(folder / f"{name}.pem" for name in Files._fields)), datetime.now(UTC)
    authority, server = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))

    def signed(name, key, *extensions):
        issuer, subject = (x509.Name.from_rfc4514_string(f"CN={each}") for each in ("authority", name))
        day, serial = timedelta(days=1), x509.random_serial_number()
        draft = x509.CertificateBuilder(issuer, subject, key.public_key(), serial, now - day, now + day)
        for extension in (
            x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key()),
            *extensions,
        ):
            draft = draft.add_extension(extension, critical=isinstance(extension, x509.BasicConstraints))
        return draft.sign(authority, hashes.SHA256()).public_bytes(PEM)

    signs_certificates = x509.KeyUsage(*[False] * 5, True, *[False] * 3)
    root = signed("authority", authority, x509.BasicConstraints(True, None), signs_certificates)
    files.authority.write_bytes(root)
    files.cert.write_bytes(signed(host, server, x509.SubjectAlternativeName([x509.DNSName(host)])) + root)
    unencrypted = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    files.key.write_bytes(server.private_bytes(PEM, *unencrypted))
    return files
