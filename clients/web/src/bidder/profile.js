import { ask, field, h } from "../common/dom.js";

/** @import { Http } from "../client/http.js" */
/** @import { Contact, Profile } from "../client/types.js" */

const TARGET = "/v1/my/profile";

/** @type {Profile} */
export const NO_PROFILE = { name: null, email: null, telephone: null, address: null, revision: 0 };

/**
 * @param {Http} http
 * @returns {Promise<Profile>}
 */
export function readProfile(http) {
  return http.get(TARGET);
}

/**
 * Saves details that differ from the profile, unless another device has changed that meanwhile.
 * @param {Http} http
 * @param {Profile} profile
 * @param {Omit<Profile, "revision">} details
 */
export async function saveProfile(http, profile, details) {
  const names = /** @type {(keyof typeof details)[]} */ (Object.keys(details));
  if (names.some((name) => (details[name] ?? "") !== (profile[name] ?? "")))
    await http.write("PUT", `${TARGET}?based_on=${profile.revision}`, details);
}

/** @param {Contact} shown */
export function detailsFields(shown) {
  const name = h("input", { required: true, autocomplete: "name", value: shown.name });
  const email = h("input", { type: "email", autocomplete: "email", value: shown.email });
  const telephone = h("input", { type: "tel", autocomplete: "tel", value: shown.telephone });
  const address = h("textarea", { rows: 3, autocomplete: "street-address" }, shown.address);
  [name.maxLength, email.maxLength, telephone.maxLength, address.maxLength] = [200, 254, 40, 500];
  return {
    fields: [
      field("Name", name),
      field("Email", email),
      field("Telephone", telephone),
      field("Address", address),
    ],
    /** @returns {Contact} */
    read: () => ({
      name: name.value,
      email: email.value,
      telephone: telephone.value,
      address: address.value,
    }),
  };
}

/** @param {Http} http */
export async function editProfile(http) {
  const profile = await readProfile(http);
  const { fields, read } = detailsFields(profile);
  const words =
    "The house keeps these for all its sales. Only its staff can change the name or email on a registration that you have already made.";
  const email = h("input", { type: "checkbox", checked: profile.email_notices });
  const text = h("input", { type: "checkbox", checked: profile.text_notices });
  const choices = [
    h("label", { class: "check" }, email, "Email me news of my bids and watched lots"),
    h("label", { class: "check" }, text, "Text me too, if the house sends texts"),
  ];
  ask("Your details", [h("p", {}, words), ...fields, ...choices], "Save", () =>
    saveProfile(http, profile, {
      ...read(),
      email_notices: email.checked,
      text_notices: text.checked,
    }),
  );
}
