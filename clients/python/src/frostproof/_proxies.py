"""Which proxy the environment selects for an `https` URL."""

import ipaddress
from fnmatch import fnmatchcase
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass

import httpx

_HTTPS_PORT = 443


def find_proxy(url: httpx.URL) -> httpx.Proxy | None:
    """The HTTP library's own look-up fails on variables that do not apply to `url`."""
    proxies = getproxies()
    proxy = proxies.get("https") or proxies.get("all")
    if not proxy or proxy_bypass(url.host) or proxy_bypass(url.netloc.decode()):
        return None
    if any(_is_exempt(url, entry.strip()) for entry in proxies.get("no", "").split(",")):
        return None
    try:
        return httpx.Proxy(proxy if "://" in proxy else f"http://{proxy}")
    except httpx.InvalidURL as error:
        raise ValueError(f"HTTPS_PROXY or ALL_PROXY is not a URL: {error}") from error


def _is_exempt(url: httpx.URL, entry: str) -> bool:
    """Match the entries of `no_proxy` that `proxy_bypass` ignores: `*`, URLs and address ranges."""
    try:
        if "://" in entry:
            pattern = urlsplit(entry)
            return (
                pattern.scheme in (url.scheme, "all")
                and fnmatchcase(url.host, pattern.hostname or "*")
                and pattern.port in (None, url.port or _HTTPS_PORT)
            )
        return entry == "*" or (
            ipaddress.ip_address(url.host) in ipaddress.ip_network(entry, strict=False)
        )
    except ValueError:
        return False
