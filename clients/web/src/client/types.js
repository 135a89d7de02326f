// The interface's shapes, as far as the pages use them. Money is in minor units.

/**
 * @typedef {"upcoming" | "open" | "hammered" | "sold" | "passed" | "withdrawn" | "void"} Status
 *
 * @typedef {object} LotState
 * @property {string} sale
 * @property {string} lot
 * @property {string} title
 * @property {number} version
 * @property {Status} status
 * @property {number | null} price
 * @property {number} ask
 * @property {number} bids
 * @property {boolean} reserve_met
 * @property {string | null} ends_at
 * @property {string} [paused_at]
 * @property {string} [fair_warning_ends_at]
 * @property {string} [reoffered_as]
 * @property {boolean} [bids_carried] Whether the bidding goes on there.
 * @property {string} [reoffer_of]
 * @property {string} [number] The lot number to show, if it is not the id.
 * @property {number} [quantity] If it is priced by the piece. Its price and bids are then for each.
 * @property {number} [turn] Only when this is sent as the sale's current lot.
 *
 * @typedef {object} Details
 * @property {number} opening
 * @property {string} [description]
 * @property {string} [condition]
 * @property {number} [low_estimate]
 * @property {number} [high_estimate]
 * @property {string[]} [images]
 * @property {{name: string, value: string}[]} [attributes]
 * @property {string} [notice]
 * @property {string} [notice_at]
 * @property {number} [step] The clerk's.
 * @property {"internet" | "floor" | "telephone" | "commission" | "platform"} [leader_source]
 * @property {string} [leader_platform] Its title.
 * @property {string} [tax_code]
 * @property {string[]} [charges] The codes of the sale's charges that it names.
 * @property {string} [closing_group] The name of the lots with which it extends.
 * @property {number} [adjusted_hammer] What it sold for, if staff have corrected that.
 * @property {number} [reserve] This and the rest are for staff only.
 * @property {string} [leader]
 * @property {Settlement} [settlement]
 * @property {{dropped_bids: (DroppedBid & {bidder?: string})[]}} [carried] In a re-offer's answer.
 *
 * @typedef {LotState & Details} LotEntry
 *
 * @typedef {object} Sale
 * @property {string} sale
 * @property {string} house
 * @property {string} title
 * @property {string} [description]
 * @property {string} currency
 * @property {number} minor_digits
 * @property {"timed" | "live"} kind
 * @property {"approval" | "open"} registration
 * @property {"saleroom" | {from: number, step: number}[]} increments
 * @property {number} soft_close_ms
 * @property {{from: number, bps: number}[]} premium
 * @property {number} tax_bps
 * @property {{code: string, hammer_bps: number, premium_bps: number}[]} tax_codes
 * @property {Charge[]} [charges]
 * @property {{code: string, title: string, first_paddle: number, last_paddle: number}[]} [platforms]
 * @property {{code: string, exempt_from: string[]}[]} [buyer_classes]
 * @property {number} [default_limit]
 * @property {number} [first_online_paddle]
 * @property {number} max_keys_per_bidder
 * @property {number} fair_warning_ms
 * @property {string} [time_zone]
 * @property {"draft" | "unlisted" | "public"} [visibility]
 * @property {string} [starts_at]
 * @property {string} [venue]
 * @property {number} [conditions_version]
 * @property {string} [room_message]
 * @property {string} [bidders_message]
 * @property {number} [running_order] Its version, if the lots do not go by number.
 * @property {string} [bidding_opens_at]
 * @property {"sealed"} [book] An upcoming lot then holds its maximums unseen.
 * @property {number} edition
 * @property {boolean} paused
 * @property {string | null} current_lot
 * @property {number} lots
 * @property {number} open_lots
 * @property {number} [void_lots]
 * @property {number} [second_offers]
 *
 * @typedef {Omit<Sale, "paused" | "current_lot" | "lots" | "open_lots"> &
 *   {revised: string[], read_within_ms: number}} Edition
 *
 * @typedef {{sale: string, lot: string, amount: number, kind: "exact" | "max", label?: string,
 *   total?: number, edition?: number}} Bid `total` is what the bidder was shown, with premium and
 *   tax, and `edition` is one in which the sale's terms and the lot's entry were as shown
 * @typedef {Bid & {key: string}} KeyedBid
 * @typedef {KeyedBid & {receipt: string, standing: "leading" | "outbid" | "held", price: number | null,
 *   version: number, at: string}} Receipt
 * @typedef {"leading" | "outbid" | "reopened" | "won" | "lost" | "carried" | "dropped" | "held"} Standing
 * @typedef {{standing: Standing, amount: number, kind: Bid["kind"], lot: LotState,
 *   cut_to?: number, cut_code?: string, lowered_from?: number, held?: number, dropped?: DroppedBid,
 *   adjusted_hammer?: number}} MyBid
 * @typedef {{amount: number, kind: Bid["kind"], code: string}} DroppedBid
 * @typedef {{lot: string, version: number, leads: boolean, adjustments?: number,
 *   reason?: "reopened"}} Word
 * @typedef {{type: string, sale: string, lot: string, version: number, price: number,
 *   reason?: "reopened"} & Partial<DroppedBid>} Notice
 *
 * @typedef {{code: string, title: string, every_lot: boolean, sources: string[],
 *   replaces_premium: boolean, tiers: {from: number, bps: number}[], threshold?: number,
 *   flat?: number, minimum?: number, cap?: number, tax_bps?: number, platforms?: string[]}} Charge
 * @typedef {{code: string, title: string, amount: number}} ChargeLine
 * @typedef {{hammer: number, premium: number, tax: number, total: number,
 *   lines?: ChargeLine[]}} Amounts With lines, `premium` is all of them but the tax.
 * @typedef {Amounts & {buyer: string | null, paddle: number | null}} Debt
 * @typedef {Debt & {premium_stated?: boolean, tax_stated?: boolean}} Adjustment
 * @typedef {Debt & {id: string, status: "pending" | "settled", adjustments: Adjustment[]}} Settlement
 * @typedef {{bidder: string, name: string | null, email: string | null, paddle: number | null,
 *   status: "unregistered" | "pending" | "approved" | "declined", limit?: number,
 *   committed?: number, consignor?: string, house_status?: "approved" | "barred",
 *   buyer_class?: string, accepted_conditions?: number}} Registration
 * @typedef {{buyer: Registration, totals: Amounts,
 *   lines: (Amounts & {lot: string, number?: string, title: string, adjusted: boolean,
 *   closed_at: string, quantity?: number})[]}} Invoice
 * @typedef {{house: string, name: string, role: "bidder" | "viewer" | "clerk" | "admin",
 *   sale: string | null, from_provider?: boolean}} Me
 * @typedef {{house: string, method: "provider" | "email", staff: boolean}} HouseSignIn
 * @typedef {Record<"name" | "email" | "telephone" | "address", string | null>} Contact
 * @typedef {Contact & {revision: number, email_notices?: boolean, text_notices?: boolean}} Profile
 */

export {};
