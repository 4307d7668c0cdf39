# Access to the status page

The page must show each dataset's lag, but only to someone who may know the dataset's name. The status listener was first plain HTTP ([it now has TLS off loopback](bug-status-page-without-tls.md)), so that Prometheus and a wall display need no certificate. The options were compared on paper.

| Option | Verdict |
|---|---|
| HTTP Basic with the secret key | Sends a key that can write and delete across the network in clear text |
| Signing in the browser | Needs a script, and Web Crypto is not available to a plain HTTP origin other than localhost |
| A token that the command line signs (chosen) | An eavesdropper gains the page until the token expires, and nothing else. The page needs no script |

If every server exported every device, a site of 500 servers with 26 devices each would have 6.5 million series for each device metric. Each server therefore exports the site's totals and only its own devices, which gives 13,000.
