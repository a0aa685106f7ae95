#!/usr/bin/env python3
"""The adapter refuses a gateway whose self-signed certificate (`openssl req -x509`) is in SSL_CERT_FILE.

Needs nginx and openssl. --control: the same certificate with basicConstraints=CA:FALSE.
"""

import os
import subprocess

from bexley import Client
from support import IS_CONTROL, Adapter, run_scenario, start_tls_proxy


def check_cluster(cluster):
    certificate, key = cluster.root_directory / "certificate.pem", cluster.root_directory / "key.pem"
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {key} -out {certificate} -subj /CN=localhost -addext subjectAltName=DNS:localhost"
    command += " -addext basicConstraints=critical,CA:FALSE" * IS_CONTROL
    subprocess.run(command.split(), check=True, capture_output=True)
    url = start_tls_proxy(cluster, certificate, key)
    os.environ["SSL_CERT_FILE"] = cluster.environment["SSL_CERT_FILE"] = str(certificate)
    with Client(url, cluster.genesis).subscribe("blocks") as messages:
        next(messages)
    try:
        Adapter(cluster, 0, gateway_urls=[url]).start_process().place_order("BUY", "10", "1")
    except ChildProcessError as error:
        assert "certificate" in str(error), error
        return True, f"Python accepts the certificate; the adapter has {error}"
    return False, "Python and the adapter accept the certificate"


run_scenario(check_cluster)
