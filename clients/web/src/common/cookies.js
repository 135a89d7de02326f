// Unlike a browser's stores, a cookie is shared by all the addresses of one domain.

const YEAR_S = 365 * 86_400;

/** @param {string} name */
export function readCookie(name) {
  const cookie = document.cookie.split("; ").find((each) => each.startsWith(`${name}=`));
  return cookie?.slice(name.length + 1);
}

/**
 * Saves it for the widest domain that the browser allows, which is never a public suffix, and
 * returns that domain.
 * @param {string} name
 * @param {URLSearchParams} fields
 * @param {string} path
 */
export function shareCookie(name, fields, path) {
  const cookie = `${name}=${fields}`;
  const secure = location.protocol === "https:" ? "; secure" : "";
  const labels = location.hostname.split(".");
  for (let count = 1; count <= labels.length; count++) {
    const domain = labels.slice(-count).join(".");
    document.cookie = `${cookie}; domain=${domain}; path=${path}; max-age=${YEAR_S}; samesite=lax${secure}`;
    if (document.cookie.split("; ").includes(cookie)) return domain;
  }
  return location.hostname;
}
