"""An OAuth issuer's keys and tokens, made with PyJWT."""

import json
import time
from pathlib import Path
from typing import Any

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from jwt.utils import base64url_encode

ISSUER = "https://login.sigedge.test"
AUDIENCE = "sigedge"


def encode_integer(value: int, bit_count: int) -> str:
    return base64url_encode(value.to_bytes((bit_count + 7) // 8, "big")).decode()


def make_jwk(key: Any, **members: object) -> dict[str, object]:
    numbers, size = key.public_key().public_numbers(), key.key_size
    if isinstance(key, rsa.RSAPrivateKey):
        return {"kty": "RSA", "n": encode_integer(numbers.n, size), "e": "AQAB", **members}
    x, y = encode_integer(numbers.x, size), encode_integer(numbers.y, size)
    return {"kty": "EC", "crv": f"P-{size}", "x": x, "y": y, **members}


class TokenIssuer:
    """Has a key for each algorithm of `keys`, whose name is also its `kid`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.jwks_path = directory / "jwks.json"
        self.keys: dict[str, Any] = {
            "ES256": ec.generate_private_key(ec.SECP256R1()),
            "ES384": ec.generate_private_key(ec.SECP384R1()),
            "ES512": ec.generate_private_key(ec.SECP521R1()),
            **dict.fromkeys(
                (f"{family}S{size}" for family in "RP" for size in (256, 384, 512)),
                rsa.generate_private_key(65537, 2048),
            ),
        }
        self.write_jwks()

    def write_jwks(self) -> None:
        keys = [make_jwk(key, kid=name, alg=name, use="sig") for name, key in self.keys.items()]
        self.jwks_path.write_text(json.dumps({"keys": keys}))

    def make_overrides(self, **keys: object) -> dict[str, object]:
        """Return the overrides of a Cluster, with further `keys` of the table [token]."""
        keys = {"jwks_file": str(self.jwks_path), "issuer": ISSUER, "audience": AUDIENCE, **keys}
        return {f"proxy.token.{name}": value for name, value in keys.items()}

    def make_token(
        self, subject: object, algorithm: str = "ES256", key: Any = None,
        headers: dict[str, object] | None = None, **claims: object,
    ) -> str:
        """A claim whose value is None is omitted."""
        now = int(time.time())
        claims = {
            "iss": ISSUER, "aud": AUDIENCE, "sub": subject, "iat": now, "exp": now + 600, **claims
        }
        key = key or self.keys[algorithm]
        return jwt.encode(
            {name: value for name, value in claims.items() if value is not None},
            key, algorithm, headers or {"kid": algorithm},
        )
