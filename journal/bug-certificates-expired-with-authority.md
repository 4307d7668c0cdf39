# Renewed certificates expired with their authority

**Found by** an independent test, by a model that wrote none of the code.

**How it showed.** Shortly before a deployment's tenth year, `admin rotate certificates` succeeded. The authority then expired, the status stayed `ok` because connections last, and no server could restart. `rotate ca` needs running servers, so no command recovered the site.

**Cause.** The authority has the same lifetime as its first certificates, and nothing read any end.

**Fix.** Each server reports the days until the earliest end among its certificates, their chains and their authorities. That gives the findings `certificates_expiring`, from 30 days, and `certificates_expired`. In the certificates' last year, `rotate certificates` signs the authority again with the same name and key, so old and new files accept each other and no running site is needed. It prints the resulting end.

Extending the authority at every renewal was rejected: adding a server includes a renewal, and each would outdate the `ca.crt` of every HTTPS client. The servers report days and not a time, so that their heartbeats change once a day and the finding needs no clock.

**Tests.** `tests/regressions/test_certificates_expire_with_authority.py`, `RotationTest.RenewalExtends*` and `HealthTest.Certificates*`.
