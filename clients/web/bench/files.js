import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";

/** @typedef {(string | number)[][]} Rows */

const GAVEL = fileURLToPath(new URL("../../../gavel", import.meta.url));
const SCHEMAS = "http://schemas.openxmlformats.org";
const MAIN = `xmlns="${SCHEMAS}/spreadsheetml/2006/main"`;
const RELATIONS = `${SCHEMAS}/officeDocument/2006/relationships`;
const TYPE = "application/vnd.openxmlformats-officedocument.spreadsheetml";

/** @param {Rows} rows with no quote marks */
export function csv(rows) {
  return Buffer.from(rows.map((row) => `"${row.join('","')}"\r\n`).join(""));
}

/**
 * A workbook with shared strings, as Excel saves one.
 * @param {Rows} rows with no markup
 * @param {string} scratch a folder
 */
export function xlsx(rows, scratch) {
  /** @type {string[]} */
  const strings = [];
  const lines = rows.map((row, r) => {
    const cells = row.map((value, c) => {
      const at = `r="${String.fromCharCode(65 + c)}${r + 1}"`;
      return typeof value === "number"
        ? `<c ${at}><v>${value}</v></c>`
        : `<c ${at} t="s"><v>${strings.push(`<si><t>${value}</t></si>`) - 1}</v></c>`;
    });
    return `<row r="${r + 1}">${cells.join("")}</row>`;
  });
  const types = { workbook: "sheet.main", sharedStrings: "sharedStrings", styles: "styles" };
  const overrides = Object.entries(types).map(
    ([part, type]) => `<Override PartName="/xl/${part}.xml" ContentType="${TYPE}.${type}+xml"/>`,
  );
  const parts = {
    "[Content_Types].xml": `<Types xmlns="${SCHEMAS}/package/2006/content-types">${overrides.join("")}</Types>`,
    "_rels/.rels": `<Relationships xmlns="${SCHEMAS}/package/2006/relationships"><Relationship Id="b" Type="${RELATIONS}/officeDocument" Target="xl/workbook.xml"/></Relationships>`,
    "xl/workbook.xml": `<workbook ${MAIN} xmlns:r="${RELATIONS}"><sheets><sheet name="Lots" sheetId="1" r:id="s"/></sheets></workbook>`,
    "xl/_rels/workbook.xml.rels": `<Relationships xmlns="${SCHEMAS}/package/2006/relationships"><Relationship Id="s" Type="${RELATIONS}/worksheet" Target="sheet.xml"/></Relationships>`,
    "xl/styles.xml": `<styleSheet ${MAIN}><cellXfs><xf numFmtId="0"/></cellXfs></styleSheet>`,
    "xl/sharedStrings.xml": `<sst ${MAIN}>${strings.join("")}</sst>`,
    "xl/sheet.xml": `<worksheet ${MAIN}><sheetData>${lines.join("")}</sheetData></worksheet>`,
  };
  const folder = mkdtempSync(join(scratch, "workbook-"));
  for (const [name, content] of Object.entries(parts)) {
    mkdirSync(dirname(join(folder, name)), { recursive: true });
    writeFileSync(join(folder, name), content);
  }
  const jdk = execFileSync(GAVEL, ["--java-home"], { encoding: "utf8" }).trim();
  execFileSync(join(jdk, "bin/jar"), ["cfM", `${folder}.xlsx`, "-C", folder, "."]);
  return readFileSync(`${folder}.xlsx`);
}
