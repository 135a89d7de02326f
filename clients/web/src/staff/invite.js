import { ask, field, h, select } from "../common/dom.js";

/** @import { Http } from "../client/http.js" */

const ROLES = { viewer: "Viewer", clerk: "Clerk", admin: "Admin" };

/**
 * Makes a link that signs a colleague in.
 * @param {Http} http
 */
export function invite(http) {
  const name = h("input", { required: true });
  const role = select(ROLES, "clerk");
  const fields = [field("Name", name, "As the history will show it."), field("Role", role)];
  ask("Invite a member of staff", fields, "Make a link", async () => {
    const body = { staff: name.value.trim(), role: role.value };
    const { token } = await http.write("POST", "/v1/tokens", body);
    const link = h("input", { readonly: true, value: `${location.origin}/staff#token=${token}` });
    const hint = `Anyone who has it can act as ${body.staff} for a day, or until your own sign-in ends or either of you is revoked.`;
    ask("Invitation", [field("Link", link, hint)], "Copy", () =>
      navigator.clipboard.writeText(link.value),
    );
    link.select();
  });
}
