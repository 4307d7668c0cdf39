# Renewing certificates overwrote an operator's private key

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** an operator had put the gateways' public certificate into `secrets/s3.crt` and `s3.key`. `admin rotate certificates`, the first step of adding a server, replaced both and exited with 0. The new certificate lacked the host of `s3_endpoint`. With that certificate at another path, every renewal was refused instead.

**Cause:** the check for foreign certificates compared only paths.

**Fix:** a renewal and each step of `rotate ca` replace only a certificate that the deployment's present or next authority has issued under this program's common name, and otherwise fail before they write. The first fix compared only the issuer, and a second independent test lost the keys again after making `ca.crt` the operator's own authority. A gateway certificate at another path is left alone, so the refusal has a remedy. The generated one names the hosts of `s3_endpoint`.

**Tests:** `RotationTest` and `ForeignCertificateTest` in `src/devcluster`.
