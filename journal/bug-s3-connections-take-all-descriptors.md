# Idle S3 connections took all descriptors

**Found by** an independent test of the system under load, by a model that wrote none of the code.

**How it showed.** Under a limit of 1,024 descriptors, 1,100 idle connections to each gateway failed the metadata stores and native writes.

**Cause.** Only the native listener was lowered to the descriptor limit.

**Fix.** The gateway gets at most a quarter of the limit too.

**Cost.** Fewer S3 connections under a low limit.

**Tests.** `test_s3_connections_exhaust_descriptors.py`.
