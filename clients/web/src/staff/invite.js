import { path } from "../client/http.js";
import { ask, field, h, select } from "../common/dom.js";

/** @import { Http } from "../client/http.js" */

const ROLES = { viewer: "Viewer", clerk: "Clerk", admin: "Admin" };

/**
 * Makes a link that signs a colleague in, once.
 * @param {Http} http
 */
export function invite(http) {
  const name = h("input", { required: true });
  const role = select(ROLES, "clerk");
  const fields = [field("Name", name, "As the history will show it."), field("Role", role)];
  ask("Invite a member of staff", fields, "Make a link", async () => {
    const body = { staff: name.value.trim(), role: role.value };
    const { house } = await http.get("/v1/me");
    const { invitation } = await http.write("POST", "/v1/invitations", body);
    const page = location.origin + path`/houses/${house}/signed-in`;
    const link = h("input", { readonly: true, value: `${page}#invitation=${invitation}` });
    const hint = `It works once. Whoever uses it can act as ${body.staff} for a day, or until your own sign-in ends or either of you is revoked.`;
    ask("Invitation", [field("Link", link, hint)], "Copy", () =>
      navigator.clipboard.writeText(link.value),
    );
    link.select();
  });
}
