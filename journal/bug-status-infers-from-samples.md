# Status inferred events from other quantities

**Found by:** an independent test in a browser, by a model that wrote none of the code.

| Symptom | Cause | Fix |
|---|---|---|
| "The last rebuild ended at" counted a server's return, and missed a short rebuild | It was inferred from the remaining bytes in periodic samples | The repair coordinator records the time when the site is protected again after it has rebuilt a chunk |
| With too few servers the site's ingest was 0, but beamlines kept a rate | Two meters wrote one field | Only the meter that gives the site's rate writes it |
| "Full in 8 s" while throttling held the flash level | The trend lags | No such forecast while flash is throttled and drain runs |
| Drain and replication hid the ingest line; a refresh dropped the text selection | | Lines of different widths; updates pause during a selection, and the page says so |

**Rule:** the component that knows an event records it, and one meter feeds a field.
