openapi: 3.1.0
info:
  title: Gavel
  version: "1"
  description: >-
    Money is a whole number of minor units. Times are RFC 3339, and come back in UTC with
    milliseconds. An unknown field or parameter is an error, but /healthz and /readyz ignore their
    parameters. A null in a request counts as left out, whether or not the schema lists it, except
    that a bidder's limit may not be null. Each operation's security names the least role that it
    needs; among staff, admin includes clerk, and clerk includes viewer. In another house's sale,
    staff see only what the public sees, and get 404 for the rest. The WebSocket at /v1/stream is
    described in docs/stream.md.
servers:
  - url: /

paths:
  /v1/sales/{sale}/lots/{lot}/bids:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    get:
      operationId: listLotBids
      tags: [Lots]
      summary: A lot's accepted bids, newest first
      description: >-
        It lists the bid_accepted and ask_set events, with the sequences by which a re-offer strikes
        them.
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: bid
      tags: [Bidding]
      summary: Place a bid, or enter a client's as a clerk, or relay one as a platform
      security: [bearer: [bidder], bearer: [clerk], bearer: [platform]]
      parameters:
        - $ref: "#/components/parameters/bid_key"
        - $ref: "#/components/parameters/based_on"
        - name: Edition
          in: header
          description: The sale's edition as the bidder saw it. The bid is refused as charges_changed if a rate that it could pay has since risen, and as lot_changed if the lot's quantity, its saleroom notice, or what would need same_goods, has since changed, or the edition is from before a recovery or has yet to be reached. It counts in place of Made-At and Made-Ago.
          schema: {type: integer, format: int64, minimum: 0, maximum: 999999999999999999}
        - name: Max-Total
          in: header
          description: What the bidder was told that the amount comes to, with premium and tax. If it is now more, the bid is refused as charges_changed.
          schema: {type: integer, format: int64, minimum: 1, maximum: 999999999999999999}
        - name: Made-Ago
          in: header
          description: The bid's age in milliseconds as this attempt is sent. It is refused as for a Made-At that long before a gateway read it.
          schema: {type: integer, format: int64, minimum: 1, maximum: 999999999999999999}
        - name: Made-At
          in: header
          description: When the bid was made, in Unix milliseconds of server time. If a rate of premium or tax rose before a gateway read it, the bid is refused as charges_changed. If the title, saleroom notice or quantity has changed, it is refused as lot_changed.
          schema: {type: integer, format: int64, minimum: 1, maximum: 999999999999999999}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Bid"}
            examples:
              bidder: {value: {amount: 20000, kind: max}}
              platform: {value: {amount: 70000, paddle: 5017}}
              either_or: {value: {paddle: 101, source: commission, amount: 50000, either_or: chairs, plus_one: true}}
      responses:
        "201":
          description: Saved. A retry gets the same bytes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "409":
          description: Refused. The refusal is recorded and final, and a retry gets the same bytes.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    get:
      operationId: getLot
      tags: [Lots]
      summary: A lot's state, never older than any already shown to anyone
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotState"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putLot
      tags: [Lots]
      summary: Create or update a lot
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/same_goods"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LotSpec"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteLot
      tags: [Lots]
      summary: Delete a lot from a draft
      description: >-
        In any other sale it gets 409 not_draft.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/renumber:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: renumberLot
      tags: [Lots]
      summary: Give a draft's lot another id
      description: >-
        In any other sale it gets 409 not_draft.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Renumber"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/entry:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    get:
      operationId: getEntry
      tags: [Lots]
      summary: A lot's state and catalogue entry
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listLots
      tags: [Lots]
      summary: A sale's lots, in natural order (2, 10, 27, 27A)
      security: []
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/lot_search"
        - $ref: "#/components/parameters/closed"
        - {name: attribute, in: query, description: "NAME:VALUE, exactly as the lot has it. A lot must have all that are given.", schema: {type: array, items: {type: string}}}
        - {name: min_estimate, in: query, description: "Of the low estimate, or else the high one, or else the opening.", schema: {$ref: "#/components/schemas/Money"}}
        - {name: max_estimate, in: query, schema: {$ref: "#/components/schemas/Money"}}
        - {name: sort, in: query, schema: {type: string, enum: [lot, estimate, -estimate]}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: putLots
      tags: [Lots]
      summary: Create or update up to 10,000 lots, all or none
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/same_goods"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LotSpecs"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/catalogue:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: importCatalogue
      tags: [Lots]
      summary: Import a catalogue from CSV, TSV or xlsx
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/same_goods"
        - $ref: "#/components/parameters/map"
        - $ref: "#/components/parameters/skip"
        - $ref: "#/components/parameters/skip_unknown"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/sheet"
        - $ref: "#/components/parameters/decimal"
        - $ref: "#/components/parameters/dates"
        - $ref: "#/components/parameters/hidden"
        - $ref: "#/components/parameters/edits"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/first_close"
        - $ref: "#/components/parameters/gap"
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/import:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getImport
      tags: [Sales]
      summary: How far a long list of lots or bidders has got; zeros if none is under way
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rows, checked, saved]
                properties:
                  rows: {type: integer}
                  checked: {type: integer}
                  saved: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/history:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    get:
      operationId: getLotHistory
      tags: [Lots]
      summary: A lot's audit trail
      description: >-
        Oldest first. Only clerks and admins see the maximums on an unsold lot.
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/names"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/bids/import:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: importBids
      tags: [Bidding]
      summary: Place clients' bids from CSV, TSV or xlsx
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/map"
        - $ref: "#/components/parameters/skip"
        - $ref: "#/components/parameters/skip_unknown"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/sheet"
        - $ref: "#/components/parameters/decimal"
        - $ref: "#/components/parameters/dates"
        - $ref: "#/components/parameters/hidden"
        - $ref: "#/components/parameters/edits"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/first_close"
        - $ref: "#/components/parameters/gap"
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PlacedBids"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/platforms/{platform}/results:
    parameters:
      - $ref: "#/components/parameters/sale"
      - {name: platform, in: path, required: true, schema: {type: string}, example: marketplace}
    post:
      operationId: importPlatformResults
      tags: [Bidding]
      summary: Name the buyers of a platform's lots, from CSV, TSV or xlsx
      description: Each row that agrees with the sale makes one adjustment, which changes no amount. Any other is listed as refused.
      security: [bearer: [admin], bearer: [platform]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/map"
        - $ref: "#/components/parameters/skip"
        - $ref: "#/components/parameters/skip_unknown"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/sheet"
        - $ref: "#/components/parameters/decimal"
        - $ref: "#/components/parameters/dates"
        - $ref: "#/components/parameters/hidden"
        - $ref: "#/components/parameters/edits"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/first_close"
        - $ref: "#/components/parameters/gap"
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}, example: "Lot,Hammer,Buyer,Name\n1,220,88214,Ada Byron\n"}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PlacedBids"}
              example: {rows: 1, accepted: 1, refused: [], dry_run: false, ignored_columns: []}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/bidders/{bidder}/either-or/{group}:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/bidder"
      - {name: group, in: path, required: true, schema: {type: string}, example: chairs}
    delete:
      operationId: endEitherOr
      tags: [Bidding]
      summary: Let a client buy any of a group's lots, and cancel their bids that those lots hold
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/book:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getBook
      tags: [Bidding]
      summary: The leading maximum on each lot that has bids and has yet to close
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - {name: from, in: query, description: The lot to begin with., schema: {type: string}}
        - {name: lot, in: query, description: "Only these lots, with their calls.", schema: {type: array, maxItems: 20, items: {type: string}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/BookPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/sealed-bids:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    get:
      operationId: listSealedBids
      tags: [Bidding]
      summary: The bids in a lot's sealed book, highest first
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SealedBidPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/sealed-bids/cancel:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: cancelClientBid
      tags: [Bidding]
      summary: Take a client's maximum out of a sealed book
      description: It gets 409 no_sealed_bid if the lot has opened, or the amount is not that of the bid.
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CancelClientBid"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DroppedBid"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/my/bids/{lot}/cancel:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: cancelMyBid
      tags: [Bidding]
      summary: Take your maximum out of a sealed book
      description: It gets 409 no_sealed_bid if the lot has opened, or the amount is not that of the bid.
      security: [bearer: [bidder]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CancelBid"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DroppedBid"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/rostrum:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: rostrum
      tags: [Rostrum]
      summary: Act on a lot of a live sale
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Rostrum"}, example: {action: step, amount: 50000, version: 12}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/withdraw:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: withdraw
      tags: [Rostrum]
      summary: Close a lot as withdrawn
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Withdraw"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/reoffer:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: reoffer
      tags: [Rostrum]
      summary: Offer a lot again, with or without its bids, and answer with the new offering
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Reoffer"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/reserve:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: lowerReserve
      tags: [Rostrum]
      summary: Lower or remove a reserve
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LowerReserve"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/maximum:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: lowerMaximum
      tags: [Rostrum]
      summary: Lower the leader's maximum, to no less than the price
      description: >-
        An amount under the price gets 409 too_low, and one over the maximum gets 409
        maximum_raised.
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LowerMaximum"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/message:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: announce
      tags: [Rostrum]
      summary: Show a message to the room or to bidders, or take it down
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Announcement"}, example: {text: Lot 12 will be offered after lot 40, to: everyone}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/running-order:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getRunningOrder
      tags: [Rostrum]
      summary: The lots that go first and have yet to close
      description: The rest follow by number. With no limit, all are given.
      security: []
      parameters:
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RunningOrder"}, example: {version: 7, lots: ["5", "3-R", "1"]}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putRunningOrder
      tags: [Rostrum]
      summary: Replace a live sale's running order
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RunningOrderChange"}, example: {lots: ["5", "3", "1"], version: 0}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}, example: {created: 3, updated: 0, unchanged: 0, dry_run: false}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/running-order/import:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: importRunningOrder
      tags: [Rostrum]
      summary: Replace the running order from CSV, TSV or xlsx
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/map"
        - $ref: "#/components/parameters/skip"
        - $ref: "#/components/parameters/skip_unknown"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/sheet"
        - $ref: "#/components/parameters/decimal"
        - $ref: "#/components/parameters/dates"
        - $ref: "#/components/parameters/hidden"
        - $ref: "#/components/parameters/edits"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/first_close"
        - $ref: "#/components/parameters/gap"
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}, example: "Lot,Running Order\n1,2\n5,1\n"}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/calls:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listCalls
      tags: [Rostrum]
      summary: The lots that have telephone calls booked and have yet to close
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CallPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/calls/import:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: importCalls
      tags: [Rostrum]
      summary: Book telephone calls from CSV, TSV or xlsx, all or none
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/map"
        - $ref: "#/components/parameters/skip"
        - $ref: "#/components/parameters/skip_unknown"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/sheet"
        - $ref: "#/components/parameters/decimal"
        - $ref: "#/components/parameters/dates"
        - $ref: "#/components/parameters/hidden"
        - $ref: "#/components/parameters/edits"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/first_close"
        - $ref: "#/components/parameters/gap"
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}, example: "Lot,Paddle,Telephone,Caller\n5,103,020 7946 0000,Tom\n"}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/calls:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: bookCall
      tags: [Rostrum]
      summary: Book a telephone call, or change its number or caller
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CallBooking"}, example: {paddle: 103, telephone: "+44 20 7946 0000", caller: Tom}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Call"}, example: {lot: "5", bidder: ada, paddle: 103, name: Ada Finch, telephone: "+44 20 7946 0000", caller: Tom}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/calls/cancel:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: cancelCall
      tags: [Rostrum]
      summary: Cancel a telephone call
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CallCancellation"}, example: {paddle: 103}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Call"}, example: {lot: "5", bidder: ada, paddle: 103, name: Ada Finch, telephone: "+44 20 7946 0000", caller: Tom}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/pause:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: pause
      tags: [Rostrum]
      summary: Refuse bids and stop the clocks
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Pause"}, example: {message: "Back at 15:00"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/end:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: endSale
      tags: [Sales]
      summary: Pass the lots of a live sale that were never offered
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/resume:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: resume
      tags: [Rostrum]
      summary: Resume a sale, giving back the time lost
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales:
    get:
      operationId: listSales
      tags: [Sales]
      summary: The house's sales
      description: >-
        Oldest first by default. A change to a finished sale may take a second to show in which
        lists have it. A sale that cannot be read just now has only its id and unavailable, and so
        meanwhile has an id whose PUT was refused.
      security: [bearer: [viewer]]
      parameters:
        - {name: finished, in: query, description: "Whether the sale has lots, and all of them have closed.", schema: {type: boolean}}
        - {name: order, in: query, description: By when they were created., schema: {enum: [oldest, newest]}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SalePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getSale
      tags: [Sales]
      summary: A sale and its terms
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSale
      tags: [Sales]
      summary: Delete a draft
      description: Any other sale gets 409 not_draft. The id stays taken, and staff then get 410 sale_deleted.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [sale, deleted]
                properties:
                  sale: {type: string}
                  deleted: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putSale
      tags: [Sales]
      summary: Create a sale, or replace its terms
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - {name: home, in: query, description: "Regions, with commas between, in place of the house's home. A sale that lies outside them gets 409 placed_elsewhere.", schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SaleTerms"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/houses/{house}/sales:
    parameters:
      - {name: house, in: path, required: true, schema: {type: string}}
    get:
      operationId: listPublicSales
      tags: [Sales]
      summary: A house's public sales, newest first
      security: []
      parameters:
        - {name: finished, in: query, description: "Whether the sale has lots, and all of them have closed.", schema: {type: boolean}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SalePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/summary:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getSummary
      tags: [Sales]
      summary: A sale's counts and totals
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/history:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getSaleHistory
      tags: [Sales]
      summary: Changes to the terms, pauses and bidders
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/names"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/settlement:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    get:
      operationId: getSettlement
      tags: [Money]
      summary: A closed lot's settlement
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Settlement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/adjustments:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: adjust
      tags: [Money]
      summary: Correct or cancel a lot's sale, or sell a lot that was passed
      description: >-
        After a recovery it may get 409 terms_unknown, unless it gives both premium and tax. A retry
        of an adjustment or a close that the books overruled gets 409 booking_differs. If the lot's
        accounts system is in doubt, it gets 409 accounts_unknown until it gives charged_in.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Adjust"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Settlement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/hold:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getHold
      tags: [Money]
      summary: Why the sale's charges wait, if they do
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/hold/release:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: releaseHold
      tags: [Money]
      summary: Decide the sale's disputes, and let its charges go to the accounts system
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/results:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listResults
      tags: [Money]
      summary: Lots with their settlements
      description: >-
        All the pages show who owed what when the first was read. A lot that has closed since is
        listed as open, with its bidding as it is now.
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/lot_search"
        - $ref: "#/components/parameters/closed"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/results.csv:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: exportResults
      tags: [Money]
      summary: One row a lot, with amounts in major units
      description: >-
        The file is UTF-8, and shows who owed what when it was begun. Open and unsold lots have rows
        too, each with its consignor, quantity and closing group. A sold one has its buyer's present
        paddle and name, and the invoice's reference. Amounts and status follow
        adjustments, so a status may be cancelled. Text that a spreadsheet would run as a formula
        gets a leading apostrophe, also after a semicolon, tab or line break. Other control
        characters are dropped. After a 413, page through the results instead.
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/bom"
      responses:
        "200":
          description: OK
          content: {text/csv: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/invoices:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listInvoices
      tags: [Money]
      summary: Every buyer's invoice
      description: >-
        All the pages show who owed what when the first was read. A lot that has closed since is on
        no invoice.
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/InvoicePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/invoices/{bidder}:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/bidder"
    get:
      operationId: getInvoice
      tags: [Money]
      summary: One buyer's invoice
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Invoice"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/my/invoice:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getMyInvoice
      tags: [Bidding]
      summary: The caller's invoice
      security: [bearer: [bidder]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Invoice"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/attributes:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listAttributes
      tags: [Lots]
      summary: The values by which a sale's lots can be filtered
      security: []
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AttributePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/public-bids:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    get:
      operationId: listPublicBids
      tags: [Lots]
      summary: The latest 50 prices, newest first, with no bidder or maximum
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PublicBids"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/edit:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: editLot
      tags: [Lots]
      summary: Change some of a lot's entry
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/same_goods"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LotChanges"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/photographs/match:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: matchPhotographs
      tags: [Lots]
      summary: Find the lots that files are for, by their names
      description: It saves nothing. A gateway without a store, or without the cluster's archive, answers 409 no_photograph_store.
      security: [bearer: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FileNames"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PhotographMatches"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/photographs/{sha256}:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/sha256"
    get:
      operationId: findPhotograph
      tags: [Lots]
      summary: Whether the house has sent every size of this file
      security: [bearer: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Stored"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/photographs/{sha256}/{size}:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/sha256"
      - $ref: "#/components/parameters/size"
    post:
      operationId: storePhotograph
      tags: [Lots]
      summary: Keep one size of a photograph
      description: Send it upright, since its metadata is removed. A size that is stored already stays as it is.
      security: [bearer: [admin]]
      requestBody:
        required: true
        content: {image/jpeg: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Stored"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Stored"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/lots/{lot}/photographs:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    post:
      operationId: addPhotographs
      tags: [Lots]
      summary: Add stored photographs to a lot's images
      description: Each replaces the image of its name, or else goes in the order of the names' numbers.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/same_goods"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Photographs"}}}
      responses:
        "200":
          description: The lot had them already
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        "201":
          description: Added
          content: {application/json: {schema: {$ref: "#/components/schemas/LotEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /photographs/{photograph}/{size}:
    parameters:
      - {name: photograph, in: path, required: true, description: As in a lot's images., schema: {type: string}}
      - $ref: "#/components/parameters/size"
    get:
      operationId: getPhotograph
      tags: [Lots]
      summary: One size of a photograph, which never changes. A draft's needs a staff token
      security: []
      responses:
        "200":
          description: OK
          content: {image/jpeg: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/conditions:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getConditions
      tags: [Bidding]
      summary: The conditions of sale, or 404 no_conditions
      security: []
      parameters:
        - {name: version, in: query, description: "By default, the one in force.", schema: {type: integer, format: int64, minimum: 1}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Conditions"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putConditions
      tags: [Bidding]
      summary: Replace the conditions of sale
      description: A text that differs is the next version, which bidders must accept before they bid again.
      security: [bearer: [admin]]
      parameters:
        - {name: based_on, in: query, description: "The version in force, or 0 for none. Any other gets 409 edited_meanwhile.", schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ConditionsChange"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sale"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/my/registration:
    parameters:
      - $ref: "#/components/parameters/sale"
    put:
      operationId: register
      tags: [Bidding]
      summary: Register for a sale
      description: >-
        Only staff can change a name or email that has been given. Another gets 409 bidder_exists.
      security: [bearer: [bidder]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Register"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getMyRegistration
      tags: [Bidding]
      summary: The caller's registration
      security: [bearer: [bidder]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/my/bids:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listMyBids
      tags: [Bidding]
      summary: Where the caller stands on each lot that they bid on
      security: [bearer: [bidder]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MyBidPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/my/watchlist:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listWatchedLots
      tags: [Bidding]
      summary: The lots on the caller's watch list
      security: [bearer: [bidder]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LotPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/my/watchlist/{lot}:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/lot"
    put:
      operationId: watchLot
      tags: [Bidding]
      summary: Put a lot on the caller's watch list, which holds 500
      security: [bearer: [bidder]]
      parameters:
        - $ref: "#/components/parameters/key"
        - {name: made_at, in: query, description: "When the bidder made this change, by the server's clock; by default, on arrival. It gives way to any that was made later, and `watching` then says what stands. Over a minute ahead gets 400.", schema: {type: string, format: date-time}}
        - {name: based_on, in: query, description: It never refuses this., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Watch"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: unwatchLot
      tags: [Bidding]
      summary: Take a lot off the caller's watch list
      security: [bearer: [bidder]]
      parameters:
        - $ref: "#/components/parameters/key"
        - {name: made_at, in: query, description: "When the bidder made this change, by the server's clock; by default, on arrival. It gives way to any that was made later, and `watching` then says what stands. Over a minute ahead gets 400.", schema: {type: string, format: date-time}}
        - {name: based_on, in: query, description: It never refuses this., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Watch"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/bidders:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: listBidders
      tags: [Bidders]
      summary: Registrations, by paddle
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/bidder_search"
        - $ref: "#/components/parameters/bidder_status"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RegistrationPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: putBidders
      tags: [Bidders]
      summary: Register or update up to 10,000 bidders, all or none
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BidderSpecs"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/bidders/import:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: importBidders
      tags: [Bidders]
      summary: Import bidders from CSV, TSV or xlsx
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/map"
        - $ref: "#/components/parameters/skip"
        - $ref: "#/components/parameters/skip_unknown"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/sheet"
        - $ref: "#/components/parameters/decimal"
        - $ref: "#/components/parameters/dates"
        - $ref: "#/components/parameters/hidden"
        - $ref: "#/components/parameters/edits"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/first_close"
        - $ref: "#/components/parameters/gap"
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/bidders/{bidder}:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/bidder"
    put:
      operationId: putBidder
      tags: [Bidders]
      summary: Register, approve, decline or limit a bidder
      description: >-
        A new id that is a registered one with spaces around it gets 409 bidder_exists.
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BidderChange"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getBidder
      tags: [Bidders]
      summary: A bidder's registration
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/bidders/{bidder}/bids:
    parameters:
      - $ref: "#/components/parameters/sale"
      - $ref: "#/components/parameters/bidder"
    get:
      operationId: listBids
      tags: [Bidders]
      summary: Where a bidder stands on each lot that they bid on
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MyBidPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    post:
      operationId: issueToken
      tags: [Tokens]
      summary: Issue a token in the caller's house
      description: >-
        It lasts a day by default, and a staff token never outlives the one that asked for it. A
        token names everyone through whom it was issued, and one that would be too long gets 403.
      security: [bearer: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/events:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: readSaleEvents
      tags: [House]
      summary: The events of a sale and its lots
      description: Each event comes at least once, under a fixed id, in the order of its sale.
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/feed_after"
        - $ref: "#/components/parameters/feed_limit"
        - $ref: "#/components/parameters/wait_s"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      operationId: readEvents
      tags: [House]
      summary: The events of all the house's sales
      description: Each event comes at least once, under a fixed id, in the order of its sale.
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/feed_after"
        - $ref: "#/components/parameters/feed_limit"
        - $ref: "#/components/parameters/wait_s"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: readEventsAfterLongCursor
      tags: [House]
      summary: The same, for a cursor that is too long for a URL
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/feed_limit"
        - $ref: "#/components/parameters/wait_s"
      requestBody:
        content: {application/json: {schema: {type: object, additionalProperties: false, properties: {after: {type: string}}}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/webhooks:
    get:
      operationId: listWebhooks
      tags: [House]
      summary: The house's webhooks
      security: [bearer: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/WebhookPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/webhooks/{webhook}:
    parameters:
      - $ref: "#/components/parameters/webhook"
    get:
      operationId: getWebhook
      tags: [House]
      summary: A webhook, and how its calls are faring
      security: [bearer: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Webhook"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putWebhook
      tags: [House]
      summary: Post the house's events to a URL, as Standard Webhooks
      description: Each body is one FeedEvent, with no maximum. The answer has the secret that signs them.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/house_based_on"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WebhookSettings"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Webhook"}}}
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Webhook"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteWebhook
      tags: [House]
      summary: Stop a webhook
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/house_based_on"
        - $ref: "#/components/parameters/key"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/HouseChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/house:
    get:
      operationId: getHouse
      tags: [House]
      summary: Where the house's settlements go, and why they fail if they do
      security: [bearer: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/House"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putHouse
      tags: [House]
      summary: Send the house's settlements to its own accounts system
      description: It takes the lots that close from now on. The answer has the secret that signs them.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/house_based_on"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/HouseSettings"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/House"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/house/home:
    get:
      operationId: getHome
      tags: [House]
      summary: The regions in which the house's sales and profiles may lie
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Home"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putHome
      tags: [House]
      summary: Give the house a home
      description: It gets 409 no_place_at_home if no shard lies within it, and 409 placed_elsewhere if any of the house's sales lies outside.
      security: [bearer: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [regions]
              additionalProperties: false
              properties:
                regions: {type: array, maxItems: 8, items: {type: string}, description: "One, three or more, or none for no home. Owners keep to the first."}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Home"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/house/retention:
    get:
      operationId: getRetention
      tags: [House]
      summary: How long the house keeps finished sales, and bidders' details in them
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putRetention
      tags: [House]
      summary: Replace both periods
      description: One that is null or left out is for good.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/based_on"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                sales_days: {type: [integer, "null"], minimum: 1, maximum: 36500}
                bidder_details_days: {type: [integer, "null"], minimum: 1, maximum: 36500}
                reason: {type: string}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/house/history:
    get:
      operationId: listHouseChanges
      tags: [House]
      summary: The changes to the house, oldest first
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/HouseChangePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bidders:
    get:
      operationId: listHouseBidders
      tags: [House]
      summary: The bidders whom the house has approved, barred or erased, by id
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/HouseBidderPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bidders/{bidder}:
    parameters:
      - $ref: "#/components/parameters/bidder"
    get:
      operationId: getHouseBidder
      tags: [House]
      summary: What the house says of a bidder
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/HouseBidder"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putHouseBidder
      tags: [House]
      summary: Approve or bar a bidder in every sale of the house
      description: It holds in every sale once this is answered. A barred bidder gets 409 not_approved.
      security: [bearer: [clerk]]
      parameters:
        - $ref: "#/components/parameters/house_based_on"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/HouseBidderChange"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/HouseBidder"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bidders/{bidder}/erase:
    parameters:
      - $ref: "#/components/parameters/bidder"
    post:
      operationId: eraseBidder
      tags: [House]
      summary: Remove a bidder's profile, and their name and email from every sale of the house
      description: A retry of a request whose answer had them then gets 410 erased.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/house_based_on"
        - $ref: "#/components/parameters/key"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/HouseBidder"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bidders/{bidder}/profile:
    parameters:
      - $ref: "#/components/parameters/bidder"
    get:
      operationId: getProfile
      tags: [House]
      summary: What a bidder says of themselves, which nobody has checked
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/my/profile:
    get:
      operationId: getMyProfile
      tags: [Bidding]
      summary: The caller's profile, which serves all of the house's sales
      security: [bearer: [bidder]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putMyProfile
      tags: [Bidding]
      summary: Replace the caller's profile
      description: Only the last key is remembered, so send based_on too. No registration is changed.
      security: [bearer: [bidder]]
      parameters:
        - {name: based_on, in: query, description: "The profile's revision. Any other gets 409 edited_meanwhile.", schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/key"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ProfileChange"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/houses/{house}/notices:
    post:
      operationId: chooseNotices
      tags: [Bidding]
      summary: Stop a bidder's notices, with the link that each notice has
      security: []
      parameters:
        - {name: house, in: path, required: true, schema: {type: string}}
        - {name: bidder, in: query, required: true, schema: {type: string}}
        - {name: code, in: query, required: true, schema: {type: string}}
        - {name: resume, in: query, description: Allow email again instead., schema: {type: boolean}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NoticeChoice"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revocations:
    get:
      operationId: listRevocations
      tags: [Tokens]
      summary: The house's revocations that have not been cleared, oldest first
      security: [bearer: [viewer]]
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RevocationPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: revokeTokens
      tags: [Tokens]
      summary: End a person's tokens and links so far, and those that they issued, or everyone's
      description: Within 5 s they get 401 token_revoked at every gateway, on open streams too. After 503 outcome_unknown it may not hold in every sale yet, so retry with the same key. A house that has 10,000 revocations of bidders, or of staff, gets 409 too_many_revocations until it clears them by revoking everyone, which is always accepted. based_on is accepted, but never refuses a revocation.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/based_on"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevocationRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/links:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: issueLink
      tags: [Tokens]
      summary: Issue a sign-in link that works once, as /sales/SALE#link=LINK
      description: >-
        It lasts a day by default. The token that it is exchanged for expires when the link does.
      security: [bearer: [admin]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LinkRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Link"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/sign-ins:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: useLink
      tags: [Tokens]
      summary: Exchange a sign-in link for a token; 409 link_used for any device but the first
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignIn"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SignedIn"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/emailed-links:
    parameters:
      - $ref: "#/components/parameters/sale"
    post:
      operationId: emailLink
      tags: [Tokens]
      summary: Email a link that signs its reader in to the whole house
      description: >-
        Send no token. The answer is the same for every address, even one that has had its share of
        links and is sent none. 503 mail_unavailable if the mail server fails.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EmailedLinkRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/EmailedLink"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/houses/{house}/sign-ins/begin:
    parameters:
      - {name: house, in: path, required: true, schema: {type: string}}
    post:
      operationId: beginSignIn
      tags: [Tokens]
      summary: The address at which to sign in with the house's provider
      description: >-
        The provider sends the browser back to ORIGIN/houses/HOUSE/signed-in, with a state and a code.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BeginSignIn"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInAddress"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/houses/{house}/sign-ins/finish:
    parameters:
      - {name: house, in: path, required: true, schema: {type: string}}
    post:
      operationId: finishSignIn
      tags: [Tokens]
      summary: Exchange the provider's code for its ID token, at any gateway
      description: >-
        Then exchange that token at /v1/sessions. After 401 sign_in_failed, begin again.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FinishSignIn"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SignedIn"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/invitations:
    post:
      operationId: invite
      tags: [Tokens]
      summary: Make what a member of staff can exchange once for a token
      description: It and that token end after a day, or with the token that asked for it.
      security: [bearer: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/InvitationRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Invitation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sign-ins:
    post:
      operationId: useInvitation
      tags: [Tokens]
      summary: Exchange an invitation for a token
      description: The first device to ask may ask again, and any other gets 409 link_used.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/UseInvitation"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sessions:
    post:
      operationId: beginSession
      tags: [Tokens]
      summary: Exchange an identity provider's token for one that lasts a bidder 7 days, or staff 12 hours
      description: >-
        The new token has the same person and role. It never ends before the provider's would have,
        and cannot be exchanged again. Withdrawing the provider's key does not end it.
      security: [bearer: []]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SessionRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/demo/tokens:
    post:
      operationId: signInAsGuest
      tags: [Tokens]
      summary: Sign in to a demo sale as a new guest; 404 outside the demo
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GuestRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/me:
    get:
      operationId: getMe
      tags: [Tokens]
      summary: Whom a token names
      security: [bearer: []]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Me"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sales/{sale}/owner:
    parameters:
      - $ref: "#/components/parameters/sale"
    get:
      operationId: getOwner
      tags: [Cluster]
      summary: The node that owns a sale's shard
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Owner"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [Cluster]
      summary: Nodes, shards, owners and lag
      security: [bearer: [viewer]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gateways:
    get:
      operationId: listGateways
      tags: [Cluster]
      summary: The gateways that a sale's clients should use, or that any client may fall back on
      security: []
      parameters:
        - {name: sale, in: query, description: The sale to be steered to. It need not exist., schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Gateways"}}}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: getHealth
      tags: [Cluster]
      summary: Whether this gateway is running
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: getReadiness
      tags: [Cluster]
      summary: Whether this gateway is not stopping, has not lost most of its leases, and hears from an owner, or from most of the ledger nodes
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.json:
    get:
      operationId: getOpenApi
      tags: [Cluster]
      summary: This document
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Document"}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, bearerFormat: JWT}

  responses:
    Problem:
      description: >-
        For a bid, 409 is a recorded and final refusal, and a retry gets the same bytes. After any
        other problem an earlier copy of the bid may have won: retry with the same key.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  parameters:
    sha256: {name: sha256, in: path, required: true, description: Of the original file., schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
    size: {name: size, in: path, required: true, schema: {type: string, enum: [large.jpg, medium.jpg, small.jpg]}}
    sale: {name: sale, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    lot: {name: lot, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    bidder: {name: bidder, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    bid_key:
      name: Idempotency-Key
      in: header
      required: true
      description: Belongs to this bidder in this sale. It may be quoted.
      schema: {type: string, minLength: 1, maxLength: 255}
    key:
      name: Idempotency-Key
      in: header
      description: With a key, a repeated command gets the first answer and changes nothing.
      schema: {type: string, minLength: 1, maxLength: 255}
    based_on:
      name: based_on
      in: query
      description: >-
        The revision in the sale's summary, read before what this request is based on; 0 for a sale
        that must be new. If staff have since written what it writes, even to the value that it had,
        it gets 409 edited_meanwhile.


        A save of the terms conflicts with another. A write to a lot (a save, deletion, renumbering,
        withdrawal, re-offer or adjustment, or a lower reserve or maximum) conflicts with any of
        those on that lot, and with an import of lots. A write to a bidder conflicts with another to
        that bidder, and with an import of bidders. A list or a file conflicts as each of its rows
        would. Ending a sale conflicts with any other write. A pause or a resume conflicts with
        either, unless the sale is already as asked.


        A leader's raise of their maximum also moves the revision. It conflicts with a withdrawal, a
        lower maximum, a re-offer without bids, and ending the sale.


        Writes to lots and bidders are also refused after a change of currency, kind or time zone,
        and all writes after a recovery. Bids and the rostrum do not raise the revision, but a
        clerk's bid for a client is refused after a write to its lot.
      schema: {type: integer, format: int64, minimum: 0}
    webhook: {name: webhook, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    feed_after:
      name: after
      in: query
      description: The next of the page before, or now for an empty page whose next is the present.
      schema: {type: string}
    feed_limit:
      name: limit
      in: query
      description: A page may hold fewer, even if there are more.
      schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}
    wait_s:
      name: wait_s
      in: query
      description: How long to wait for an event if there is none yet.
      schema: {type: integer, minimum: 0, maximum: 60, default: 0}
    house_based_on:
      name: based_on
      in: query
      description: >-
        The revision of what this request changes, as it was read; 0 if it must be new. With any
        other it gets 409 edited_meanwhile.
      schema: {type: integer, format: int64, minimum: 0}
    after:
      name: after
      in: query
      description: The next of the page before.
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: A page may hold fewer. A filtered one may be empty, and still have a next.
      schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
    names:
      name: names
      in: query
      description: Gives each event its bidder's name and paddle, as they are now.
      schema: {type: boolean}
    lot_search:
      name: search
      in: query
      description: >-
        Finds lots whose title has every word or its singular, whole or in part and in any order. A number, such as
        "412", "#412", "no. 412" or "lot 412", also finds that lot and puts it first. Its re-offer comes in its
        place if that has kept the number, or with closed=false. Case, accents and apostrophes do
        not matter.
      schema: {type: string, maxLength: 1000}
    closed:
      name: closed
      in: query
      description: Only lots that have closed, or only those that have not.
      schema: {type: boolean}
    bidder_search:
      name: search
      in: query
      description: A paddle, or words of a bidder's id, name and email. Case, accents and apostrophes do not matter.
      schema: {type: string, maxLength: 1000}
    bidder_status:
      name: status
      in: query
      schema: {type: string, enum: [pending, approved, declined]}
    same_goods:
      name: same_goods
      in: query
      description: Says that each changed lot is still the same goods. Without it, a lot that has bids is refused as lot_conflict if its title changes, or its description, its condition or all of its images are replaced.
      schema: {type: boolean}
    dry_run:
      name: dry_run
      in: query
      description: Check and count, and change nothing.
      schema: {type: boolean}
    bom:
      name: bom
      in: query
      description: Start with the byte order mark that Excel needs.
      schema: {type: boolean}
    map:
      name: map
      in: query
      description: Says what a column holds, as in Minimum:Reserve. An unknown column with data refuses the file until it is mapped or skipped.
      schema: {type: array, items: {type: string}}
    skip:
      name: skip
      in: query
      description: A column to leave out, by its heading or as "column D", or a row above the header, as "row 1".
      schema: {type: array, items: {type: string}}
    skip_unknown:
      name: skip_unknown
      in: query
      description: Leaves out every column that is neither known nor mapped.
      schema: {type: boolean}
    encoding:
      name: encoding
      in: query
      description: Such as windows-1250. Without it a file that is not Unicode is read as windows-1252, and may have no id beyond ASCII.
      schema: {type: string}
    sheet:
      name: sheet
      in: query
      description: The worksheet of an xlsx file.
      schema: {type: string}
    decimal:
      name: decimal
      in: query
      description: The decimal mark, where the file leaves it in doubt.
      schema: {enum: [point, comma]}
    dates:
      name: dates
      in: query
      description: The order of day and month, where the file leaves it in doubt.
      schema: {enum: [dmy, mdy]}
    hidden:
      name: hidden
      in: query
      description: What to do with a workbook's hidden rows, which are otherwise refused.
      schema: {enum: [skip, import]}
    edits:
      name: edits
      in: query
      description: What becomes of an edit by hand that may be newer than the file's cell, which is otherwise refused.
      schema: {enum: [keep, replace]}
    zone:
      name: zone
      in: query
      description: The zone of local times, if not the sale's.
      schema: {type: string}
    first_close:
      name: first_close
      in: query
      description: When the first lot closes, unless a column gives each its own time.
      schema: {type: string}
    gap:
      name: gap
      in: query
      description: The time between closes. Without it lots keep their spacing, which in a new sale is 30s.
      schema: {type: string}

  schemas:
    Id: {type: string, minLength: 1, maxLength: 128}
    Money: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    Time: {type: string, format: date-time}
    LocalTime:
      type: string
      description: RFC 3339, or without an offset, a time in the sale's time_zone. That is refused if the sale has no zone, or if its clocks skip or repeat the time.
    BidKind: {enum: [exact, max]}
    LotStatus: {enum: [upcoming, open, hammered, sold, passed, withdrawn, void]}
    Document: {type: object}
    Bid:
      type: object
      required: [amount]
      additionalProperties: false
      properties:
        amount: {$ref: "#/components/schemas/Money"}
        kind: {$ref: "#/components/schemas/BidKind"}
        bidder: {type: string, description: "This and the next six are for a clerk, who names the client by id or by paddle. A platform may give one of its paddles."}
        paddle: {type: integer, format: int64}
        source: {enum: [commission, telephone], description: A commission bid is a maximum unless it has a kind.}
        plus_one: {type: boolean, description: The maximum goes one increment further rather than lose to an equal bid.}
        either_or: {type: string, description: "Puts the lot in the client's group of this name, even if the bid is refused."}
        buy: {type: integer, format: int32, minimum: 1, maximum: 19, description: How many of the group's lots the client will buy. 1 for a new group by default.}
        reason: {type: string}
        abandon: {type: boolean, description: "Places nothing. The key gets its answer if it has one, and else the final refusal abandoned."}
    Receipt:
      type: object
      description: The owner's stamp, and the lot just after this bid. History, never the lot's state.
      required: [receipt, sale, lot, key, amount, kind, standing, price, version, ends_at, at]
      additionalProperties: false
      properties:
        receipt: {type: string}
        sale: {$ref: "#/components/schemas/Id"}
        lot: {$ref: "#/components/schemas/Id"}
        key: {type: string}
        amount: {$ref: "#/components/schemas/Money"}
        kind: {$ref: "#/components/schemas/BidKind"}
        standing: {enum: [leading, outbid, held], description: "A bid in a sealed book is held, and has no price."}
        price: {type: [integer, "null"], format: int64}
        version: {type: integer, format: int64}
        ends_at: {type: [string, "null"], format: date-time}
        at: {$ref: "#/components/schemas/Time"}
    Problem:
      type: object
      required: [title, status, code, detail]
      additionalProperties: false
      properties:
        title: {type: string}
        status: {type: integer, format: int64}
        code: {type: string}
        detail: {type: string}
        sale: {$ref: "#/components/schemas/Id"}
        lot: {$ref: "#/components/schemas/Id"}
        key: {type: string}
        amount: {$ref: "#/components/schemas/Money"}
        kind: {$ref: "#/components/schemas/BidKind"}
        at: {$ref: "#/components/schemas/Time"}
        version: {type: integer, format: int64}
        ask: {type: integer, format: int64}
        ends_at: {$ref: "#/components/schemas/Time"}
        received_at: {$ref: "#/components/schemas/Time"}
        rung_below: {type: integer, format: int64}
        rung_above: {type: integer, format: int64}
        accounts: {type: array, items: {type: string}, description: "With accounts_unknown: what charged_in may be."}
        problems: {type: array, items: {$ref: "#/components/schemas/ItemProblem"}}
        errors: {type: array, items: {$ref: "#/components/schemas/FileError"}}
        questions: {type: array, items: {$ref: "#/components/schemas/FileQuestion"}}
        encoding: {type: string, description: "What a refused file was read as, if that was assumed."}
        needs_same_goods: {type: boolean, description: A refused file needs same_goods for a lot with bids or edits.}
    ItemProblem:
      type: object
      required: [index, id, field, detail]
      additionalProperties: false
      properties:
        index: {type: integer, format: int64}
        id: {type: string}
        field: {type: string}
        detail: {type: string}
    FileQuestion:
      type: object
      description: A column, or a row above the header, that must be mapped or skipped.
      required: [name, example, field, choices]
      additionalProperties: false
      properties:
        name: {type: string}
        example: {type: string}
        field: {type: [string, "null"], description: "What it is taken for, if another column is too."}
        choices: {type: array, items: {type: string}, description: The fields that it may be mapped to.}
    PreviewLine:
      type: object
      required: [row, about, text]
      additionalProperties: false
      properties:
        row: {type: integer, format: int64}
        about: {type: string, description: Why it is shown.}
        text: {type: string, description: For people to read.}
    FileError:
      type: object
      required: [row, column, cell, message]
      additionalProperties: false
      properties:
        row: {type: [integer, "null"], format: int64}
        column: {type: [string, "null"]}
        cell: {type: [string, "null"]}
        message: {type: string}
    PublicState:
      type: object
      required: [sale, lot, title, version, status, price, ask, bids, reserve_met, ends_at]
      properties:
        sale: {$ref: "#/components/schemas/Id"}
        lot: {$ref: "#/components/schemas/Id"}
        title: {type: string}
        version: {type: integer, format: int64}
        status: {$ref: "#/components/schemas/LotStatus"}
        price: {type: [integer, "null"], format: int64}
        ask: {type: integer, format: int64}
        bids: {type: integer, format: int64}
        reserve_met: {type: boolean, description: Also true if the lot has no reserve.}
        ends_at: {type: [string, "null"], format: date-time}
        paused_at: {$ref: "#/components/schemas/Time"}
        fair_warning_ends_at: {$ref: "#/components/schemas/Time"}
        reoffered_as: {$ref: "#/components/schemas/Id"}
        reoffer_of: {$ref: "#/components/schemas/Id"}
        number: {type: string, description: "The lot number to show, if it is not the id: that of the goods' first offering."}
        bids_carried: {type: boolean, description: The bidding goes on at reoffered_as.}
        quantity: {type: integer, format: int32, description: "Present if the lot is priced by the piece. Its price, ask and bids are then for each, and its hammer is the price times this."}
    LotState:
      type: object
      allOf: [{$ref: "#/components/schemas/PublicState"}]
      unevaluatedProperties: false
    LotEntry:
      type: object
      description: Only the house's staff get reserve, consignor, metadata, leader and settlement.
      allOf: [{$ref: "#/components/schemas/PublicState"}]
      required: [opening]
      unevaluatedProperties: false
      properties:
        opening: {$ref: "#/components/schemas/Money"}
        description: {type: string}
        condition: {type: string}
        low_estimate: {$ref: "#/components/schemas/Money"}
        high_estimate: {$ref: "#/components/schemas/Money"}
        images: {type: array, items: {type: string}}
        attributes: {$ref: "#/components/schemas/NamedValues"}
        metadata: {$ref: "#/components/schemas/NamedValues"}
        notice: {type: string, maxLength: 1000}
        notice_at: {type: string, format: date-time}
        step: {$ref: "#/components/schemas/Money", description: "The clerk's step, while the lot has one."}
        leader_platform: {type: string, description: The title of the platform that the leader is bidding through.}
        leader_source: {enum: [internet, floor, telephone, commission, platform], description: "In a live sale, where the bid came from that took the lead. The public gets none until the lot opens, and floor for a commission."}
        closing_group: {type: string, description: An extension of any lot with this name extends all that are open.}
        tax_code: {type: string}
        charges: {type: array, items: {type: string}, description: "The codes of the sale's charges that this lot bears, beside those for every lot."}
        reserve: {$ref: "#/components/schemas/Money"}
        consignor: {type: string}
        adjusted_hammer: {type: integer, format: int64, description: "What the lot sold for, if an adjustment has replaced its price, or 0 if its sale was cancelled."}
        leader: {$ref: "#/components/schemas/Id"}
        buyer_name: {type: string, description: Only in results.}
        buyer_paddle: {type: integer, format: int64, description: Only in results. The settlement keeps the paddle that the buyer had at the close.}
        carried: {$ref: "#/components/schemas/Carried"}
        settlement: {$ref: "#/components/schemas/Settlement"}
    LotSpec:
      type: object
      description: A lot in a list needs its lot. A timed sale needs ends_at, and a live one refuses it.
      required: [title, opening]
      additionalProperties: false
      properties:
        lot: {$ref: "#/components/schemas/Id"}
        title: {type: string}
        opening: {$ref: "#/components/schemas/Money"}
        ends_at: {$ref: "#/components/schemas/LocalTime"}
        description: {type: string}
        condition: {type: string}
        low_estimate: {$ref: "#/components/schemas/Money"}
        high_estimate: {$ref: "#/components/schemas/Money"}
        images: {type: array, items: {type: string}}
        attributes: {$ref: "#/components/schemas/NamedValues"}
        metadata: {$ref: "#/components/schemas/NamedValues"}
        notice: {type: string, maxLength: 1000}
        tax_code: {type: string}
        charges: {type: array, items: {type: string}, description: "The codes of the sale's charges that this lot bears, beside those for every lot."}
        reserve: {type: [integer, "null"], format: int64, minimum: 1, maximum: 9007199254740991}
        consignor: {type: string}
        quantity: {type: [integer, "null"], format: int32, minimum: 1, maximum: 1000000, description: "If over 1, bids, the opening, the reserve and the estimates are for each piece. It is fixed once the lot has a bid."}
        closing_group: {type: [string, "null"], description: "In a timed sale. An extension of any lot with this name extends all that are open, of which there may be 100."}
    LotSpecs:
      type: array
      maxItems: 10000
      items: {$ref: "#/components/schemas/LotSpec", required: [lot]}
    Imported:
      type: object
      required: [created, updated, unchanged, dry_run]
      additionalProperties: false
      properties:
        created: {type: integer, format: int64}
        updated: {type: integer, format: int64}
        unchanged: {type: integer, format: int64}
        dry_run: {type: boolean}
        rows: {type: integer, format: int64}
        approved: {type: integer, format: int64}
        still_declined: {type: integer, format: int64, description: "Bidders who stay declined whatever the file says, because no file is known to have declined them."}
        still_erased: {type: integer, format: int64, description: "Bidders who get no name or email from the file, because the house has erased those."}
        kept_edits: {type: integer, format: int64, description: "Cells that were left out, because staff have since edited what they say."}
        ignored_columns: {type: array, items: {type: string}}
        ignored_sheets: {type: array, items: {type: string}}
        encoding: {type: string, description: "What the file was read as, if that was assumed."}
        preview:
          type: array
          description: In a file's dry run, its first, last and extreme rows as they were read, when its new lots would close, an image that no page can show, and its sellers.
          items: {$ref: "#/components/schemas/PreviewLine"}
        changes:
          type: array
          description: In a dry run, each change to a lot or bidder that the sale has. A long text is cut short.
          items: {$ref: "#/components/schemas/Change"}
    Change:
      type: object
      required: [id, field, from, to]
      additionalProperties: false
      properties:
        row: {type: integer, format: int64}
        id: {$ref: "#/components/schemas/Id"}
        field:
          enum: [title, quantity, opening, reserve, low_estimate, high_estimate, tax_code, charges, buyer_class, consignor, closing_group, ends_at, description, condition, images, attributes, metadata, notice, status, limit, paddle, name, email]
        from: {type: [integer, string, "null"], description: An integer is an amount in minor units.}
        to: {type: [integer, string, "null"]}
    Retention:
      type: object
      required: [sales_days, bidder_details_days, revision, in_force_from]
      properties:
        sales_days: {type: [integer, "null"]}
        bidder_details_days: {type: [integer, "null"]}
        revision: {type: integer}
        in_force_from: {type: [string, "null"], format: date-time, description: Nothing is deleted before this.}
    EventType: {enum: [bid_accepted, bid_refused, bid_held, bid_cancelled, closed, lot_created, lot_changed, lot_deleted, opened, put_back, call_booked, call_cancelled, announced, ask_set, fair_warning, hammered, reopened, reserve_lowered, maximum_cut, maximum_checked, maximum_lowered, bid_dropped, reoffered, extended, watched, unwatched, adjusted, sale_created, sale_changed, sale_ended, sale_deleted, paused, resumed, bidder_changed, conditions_accepted, either_or_ended, charges_released]}
    Event:
      type: object
      required: [type, sequence, at]
      allOf: [{$ref: "#/components/schemas/EventFields"}]
      unevaluatedProperties: false
      properties:
        type: {$ref: "#/components/schemas/EventType"}
    FeedEvent:
      type: object
      description: A line of a history. One of type history_lost has only id, sale, lot, type and since. One of type events_deleted stands for events of deleted sales, and has only the first four.
      required: [id, type, sale, lot]
      allOf: [{$ref: "#/components/schemas/EventFields"}]
      unevaluatedProperties: false
      properties:
        id: {type: string}
        type: {type: string, description: "An EventType, history_lost or events_deleted."}
        sale: {type: [string, "null"]}
        lot: {type: [string, "null"], description: Null for an event of the sale itself.}
        leader: {type: [string, "null"], description: "With bid_accepted: who leads after it."}
        previous_leader: {type: [string, "null"], description: "With bid_accepted: who led before it. Carried bids show only the change from the old lot's leader, if any."}
        since: {type: [string, "null"], format: date-time, description: "With history_lost: later events may be gone. Null if any may be."}
    FeedPage:
      type: object
      required: [events, next]
      additionalProperties: false
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/FeedEvent"}}
        next: {type: string}
        rehearsal: {const: true, description: "In a house's feed, if the cluster was restored with no word that it is the real one."}
    EventFields:
      type: object
      properties:
        sequence: {type: integer, format: int64}
        at: {$ref: "#/components/schemas/Time"}
        bidder: {$ref: "#/components/schemas/Id"}
        key: {type: string}
        amount: {type: integer, format: int64}
        kind: {$ref: "#/components/schemas/BidKind"}
        source: {enum: [internet, floor, telephone, commission, platform]}
        platform: {type: string}
        either_or: {type: string}
        plus_one: {type: boolean}
        standing: {enum: [leading, outbid]}
        version: {type: integer, format: int64}
        status: {$ref: "#/components/schemas/LotStatus"}
        price: {type: [integer, "null"], format: int64}
        ends_at: {type: [string, "null"], format: date-time}
        code: {type: string}
        by: {type: string}
        reason: {type: string}
        override: {type: boolean}
        was_held: {type: boolean, description: The bid had been held in a sealed book until the lot opened.}
        carried_from: {type: integer, format: int64, description: This event's sequence on the lot that was re-offered.}
        shift_ms: {type: integer, format: int64}
        step: {type: integer, format: int64, description: "With ask_set: the clerk set this step, or with 0 ended one."}
        message: {type: string, description: "With announced, whose code says to whom. Empty if it was taken down."}
        conditions_version: {type: integer, format: int64, description: "With conditions_accepted, and a sale_changed that puts conditions in force."}
        with_lot: {type: string, description: "The lot of its closing group whose extension this follows, or the new id of a deleted lot that was renumbered."}
        name: {type: string, description: "The bidder's, with ?names=true."}
        paddle: {type: integer, format: int64, description: Likewise.}
        changes:
          type: array
          description: With lot_changed and sale_changed. A description, a condition and images have no from and to.
          items:
            type: object
            required: [field]
            additionalProperties: false
            properties:
              field: {type: string}
              from: {description: "The field's value before, or null for none."}
              to: {description: Its value after.}
    Rostrum:
      type: object
      description: The version is the one that the clerk saw. Any other is refused as stale_version. An open or a reopen may place the bids again on a new lot, which the answer names.
      required: [action, version]
      additionalProperties: false
      properties:
        action: {enum: [open, bid, ask, step, fair_warning, hammer, pass, reopen, confirm, put_back]}
        version: {type: integer, format: int64}
        amount: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991, description: "In minor units. Only a step may be 0, which goes back to the sale's increments."}
        bidder: {$ref: "#/components/schemas/Id"}
        paddle: {type: integer, format: int64}
        source: {enum: [floor, telephone]}
        override: {type: boolean, description: "With bid: takes the lead at the present price, unless the leader's maximum is higher."}
        last_lot: {$ref: "#/components/schemas/Id"}
        last_version:
          type: integer
          format: int64
          description: With open and last_lot, the current lot as the clerk saw it. If it has changed, nothing is confirmed or opened.
        reason: {type: string}
    Withdraw:
      type: object
      additionalProperties: false
      properties:
        version: {type: integer, format: int64}
        reason: {type: string}
    Reoffer:
      type: object
      additionalProperties: false
      properties:
        version: {type: integer, format: int64}
        new_lot: {$ref: "#/components/schemas/Id"}
        carry_bids: {type: boolean, description: Replays the lot's bids on the new one. It may be a lot that was passed or withdrawn or whose sale was cancelled.}
        strike:
          type: array
          description: The bids to leave out, by the sequences of their bid_accepted or ask_set events.
          maxItems: 1000
          items: {type: integer, format: int64, minimum: 1}
        paddles:
          type: array
          description: Bids that staff entered under the wrong paddle.
          maxItems: 1000
          items:
            type: object
            required: [sequence, paddle]
            additionalProperties: false
            properties:
              sequence: {type: integer, format: int64, minimum: 1}
              paddle: {type: integer, format: int64, minimum: 1}
        opening: {$ref: "#/components/schemas/Money"}
        ends_at: {$ref: "#/components/schemas/LocalTime"}
        reason: {type: string}
    Carried:
      type: object
      description: Only in the answer to a re-offer that carries bids. It lists the last 100 that were dropped.
      required: [bids, dropped, dropped_bids]
      additionalProperties: false
      properties:
        bids: {type: integer}
        dropped: {type: integer}
        dropped_bids: {type: array, items: {$ref: "#/components/schemas/DroppedBid"}}
    DroppedBid:
      type: object
      description: A bid that a re-offer did not carry over, or that left a sealed book unplayed. Its own bidder cancelled one that is retracted.
      required: [kind, code]
      additionalProperties: false
      properties:
        sequence: {type: integer, format: int64}
        bidder: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Money"}
        kind: {$ref: "#/components/schemas/BidKind"}
        code: {enum: [struck, retracted, cancelled, wrong_paddle, not_approved, over_limit, own_lot, too_low, already_leading]}
    Renumber:
      type: object
      required: [new_lot]
      additionalProperties: false
      properties:
        new_lot: {$ref: "#/components/schemas/Id"}
        reason: {type: string}
    LowerMaximum:
      type: object
      required: [amount]
      additionalProperties: false
      properties:
        amount: {$ref: "#/components/schemas/Money"}
        bidder: {type: string, description: "The leader, as staff believe. If another leads, it is refused as not_leading."}
        version: {type: integer, format: int64}
        reason: {type: string}
    CancelBid:
      type: object
      required: [amount]
      additionalProperties: false
      properties:
        amount: {$ref: "#/components/schemas/Money"}
    CancelClientBid:
      type: object
      description: Name the client by bidder or by paddle.
      required: [amount]
      additionalProperties: false
      properties:
        amount: {$ref: "#/components/schemas/Money"}
        bidder: {$ref: "#/components/schemas/Id"}
        paddle: {type: integer, format: int64}
        reason: {type: string}
    SealedBidPage:
      type: object
      required: [bids, next]
      additionalProperties: false
      properties:
        bids: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {type: [string, "null"]}
    LowerReserve:
      type: object
      description: A reserve of 0 removes it.
      required: [reserve]
      additionalProperties: false
      properties:
        reserve: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
        reason: {type: string}
    Why:
      type: object
      additionalProperties: false
      properties:
        reason: {type: string}
    Terms:
      type: object
      required: [title, currency]
      properties:
        title: {type: string}
        currency: {type: string}
        description: {type: string}
        kind: {enum: [timed, live]}
        registration: {enum: [approval, open]}
        visibility: {enum: [draft, unlisted, public], description: "A new sale is unlisted by default. Unlike the other terms, it stays as it is if it is left out. Only a new sale can be made a draft."}
        starts_at: {type: string, description: "When the sale begins, in RFC 3339 or as a local time in its zone. It is only shown."}
        venue: {type: string, maxLength: 1000}
        book: {enum: [open, sealed], description: "In a live sale. An upcoming lot with a sealed book holds its maximums unseen. Like visibility, it stays as it is if it is left out. Answers leave out open, the default."}
        bidding_opens_at: {type: string, description: "RFC 3339, or a local time in the sale's zone. Until then a bid is refused as not_open_yet."}
        increments: {oneOf: [{type: string, pattern: ^saleroom$}, {type: array, items: {$ref: "#/components/schemas/Increment"}}]}
        soft_close_ms: {type: integer, format: int64}
        premium: {type: array, items: {$ref: "#/components/schemas/PremiumTier"}}
        tax_bps: {type: integer, format: int64}
        tax_codes: {type: array, items: {$ref: "#/components/schemas/TaxCode"}}
        charges: {type: array, maxItems: 12, items: {$ref: "#/components/schemas/Charge"}}
        buyer_classes: {type: array, maxItems: 10, items: {$ref: "#/components/schemas/BuyerClass"}}
        platforms: {type: array, maxItems: 10, items: {$ref: "#/components/schemas/Platform"}}
        default_limit: {type: integer, format: int64}
        first_online_paddle: {type: integer, format: int64, minimum: 1, maximum: 99999999, description: "Bidders who register themselves are numbered from here, and not among the room's paddles."}
        max_keys_per_bidder: {type: integer, format: int64}
        fair_warning_ms: {type: integer, format: int64}
        time_zone: {type: string}
    SaleTerms:
      type: object
      allOf: [{$ref: "#/components/schemas/Terms"}]
      unevaluatedProperties: false
    Sale:
      type: object
      allOf: [{$ref: "#/components/schemas/Terms"}]
      required: [sale, house, minor_digits, paused, current_lot, lots, open_lots, created_at]
      unevaluatedProperties: false
      properties:
        sale: {$ref: "#/components/schemas/Id"}
        house: {type: string}
        minor_digits: {type: integer, format: int64}
        room_message: {type: string}
        bidders_message: {type: string}
        running_order: {type: integer, format: int64, description: "The version of its running order, if it has one."}
        conditions_version: {type: integer, format: int64, description: "Of the conditions of sale in force, if it has any."}
        edition: {type: integer, format: int64, description: "Rises with each change to the terms or to a lot's entry, each new lot and each adjustment."}
        paused: {type: boolean}
        current_lot: {type: [string, "null"]}
        lots: {type: integer, format: int64}
        open_lots: {type: integer, format: int64}
        void_lots: {type: integer, format: int64, description: "In a list of sales: how many of `lots` are void, if any are."}
        second_offers: {type: integer, format: int64, description: "Likewise: how many offer again a lot that had closed."}
        created_at: {$ref: "#/components/schemas/Time"}
    UnavailableSale:
      type: object
      description: A sale whose shard did not answer.
      required: [sale, unavailable]
      additionalProperties: false
      properties:
        sale: {$ref: "#/components/schemas/Id"}
        unavailable: {type: boolean}
    Increment:
      type: object
      required: [from, step]
      additionalProperties: false
      properties:
        from: {type: integer, format: int64}
        step: {$ref: "#/components/schemas/Money"}
    PremiumTier:
      type: object
      required: [from, bps]
      additionalProperties: false
      properties:
        from: {type: integer, format: int64}
        bps: {type: integer, format: int64}
    TaxCode:
      type: object
      required: [code]
      additionalProperties: false
      properties:
        code: {type: string}
        hammer_bps: {type: integer, format: int64}
        premium_bps: {type: integer, format: int64}
    Charge:
      type: object
      description: Its tiers plus its flat part, and then no less than its minimum and no more than its cap.
      required: [code, title]
      additionalProperties: false
      properties:
        code: {type: string, pattern: "^[a-z0-9_-]{1,32}$"}
        title: {type: string, maxLength: 60}
        every_lot: {type: boolean, description: Or else it applies only to the lots that name it.}
        sources: {type: array, items: {enum: [internet, floor, telephone, commission]}, description: "If there are any of these or of platforms, the buyer's bid must have come from one of them."}
        platforms: {type: array, items: {type: string}}
        replaces_premium: {type: boolean, description: "It is charged and taxed as the premium. If several apply, the last counts."}
        threshold: {type: integer, format: int64, description: It does not apply to a lower hammer price.}
        tiers: {type: array, maxItems: 10, items: {$ref: "#/components/schemas/PremiumTier"}}
        flat: {type: integer, format: int64}
        minimum: {type: integer, format: int64}
        cap: {$ref: "#/components/schemas/Money"}
        tax_bps: {type: integer, format: int64}
    Platform:
      type: object
      required: [code, title, first_paddle, last_paddle]
      additionalProperties: false
      properties:
        code: {type: string, pattern: "^[a-z0-9_-]{1,32}$"}
        title: {type: string, maxLength: 60}
        first_paddle: {type: integer, format: int32}
        last_paddle: {type: integer, format: int32}
      examples: [{code: marketplace, title: The Marketplace, first_paddle: 5000, last_paddle: 5999}]
    BuyerClass:
      type: object
      required: [code]
      additionalProperties: false
      properties:
        code: {type: string, pattern: "^[a-z0-9_-]{1,32}$"}
        exempt_from: {type: array, items: {type: string}, description: "The codes of charges, or premium or tax."}
    ChargeLine:
      type: object
      required: [code, title, amount]
      additionalProperties: false
      properties:
        code: {type: string}
        title: {type: string}
        amount: {type: integer, format: int64}
    Summary:
      type: object
      required:
        [sale, sold, passed, withdrawn, void, unsettled, bidders, pending_bidders, approved_bidders]
      additionalProperties: false
      properties:
        sale: {$ref: "#/components/schemas/Sale"}
        revision: {type: integer, format: int64, description: "For based_on. Absent until the cluster's upgrade to 0.4.0 is complete."}
        sold: {type: integer, format: int64}
        passed: {type: integer, format: int64}
        withdrawn: {type: integer, format: int64}
        void: {type: integer, format: int64}
        cancelled: {type: integer, format: int64}
        unsettled: {type: integer, format: int64}
        charges_held: {const: true, description: Present while the sale has a hold.}
        bidders: {type: integer, format: int64}
        pending_bidders: {type: integer, format: int64}
        approved_bidders: {type: integer, format: int64}
        totals: {$ref: "#/components/schemas/Totals"}
    Amounts:
      type: object
      required: [hammer, premium, tax, total]
      properties:
        hammer: {type: integer, format: int64}
        premium: {type: integer, format: int64}
        tax: {type: integer, format: int64}
        total: {type: integer, format: int64}
        lines: {type: array, items: {$ref: "#/components/schemas/ChargeLine"}, description: "Of one lot, in a sale that has charges or buyer classes: premium, each other charge, and tax. The member premium is the sum of all but the tax."}
    Totals:
      type: object
      allOf: [{$ref: "#/components/schemas/Amounts"}]
      unevaluatedProperties: false
    Hold:
      type: object
      required: [held, version, disputes, lost_lots]
      additionalProperties: false
      properties:
        held: {type: boolean}
        version: {type: integer, format: int64}
        disputes: {type: array, description: The first 200., items: {$ref: "#/components/schemas/Dispute"}}
        lost_lots:
          type: array
          description: The charges among the first 200 bookings of lots that the sale does not have.
          items: {$ref: "#/components/schemas/Booking"}
    Dispute:
      type: object
      required: [kind]
      additionalProperties: false
      properties:
        kind: {enum: [refused, overruled, booked_twice, unfenced]}
        ledgers: {$ref: "#/components/schemas/Booking"}
        books: {$ref: "#/components/schemas/Booking"}
        reoffered_as: {type: string, description: The lot that last offered the same goods in the ledgers' history.}
    Booking:
      type: object
      allOf: [{$ref: "#/components/schemas/Amounts"}]
      required: [id, lot, outcome, buyer, at]
      unevaluatedProperties: false
      properties:
        id: {type: string}
        lot: {type: string}
        outcome: {enum: [sold, passed, withdrawn, void, cancelled]}
        buyer: {type: [string, "null"]}
        at: {$ref: "#/components/schemas/Time"}
    Release:
      type: object
      required: [version, withdraw]
      additionalProperties: false
      properties:
        version: {type: integer, format: int64, description: The version of the hold that was read.}
        withdraw: {type: array, maxItems: 200, description: Lots that would sell goods a second time., items: {type: string}}
        reason: {type: string}
    Settlement:
      type: object
      description: As frozen at the close. The last adjustment, if any, says who owes what now.
      allOf: [{$ref: "#/components/schemas/Amounts"}]
      required: [id, status, buyer, paddle, currency, outcome, closed_at, adjustments]
      unevaluatedProperties: false
      properties:
        id: {type: string}
        status: {enum: [pending, settled]}
        buyer: {type: [string, "null"]}
        paddle: {type: [integer, "null"], format: int64}
        currency: {type: string}
        outcome: {$ref: "#/components/schemas/LotStatus"}
        closed_at: {$ref: "#/components/schemas/Time"}
        adjustments: {type: array, items: {$ref: "#/components/schemas/Adjustment"}}
        platform: {type: string, description: The buyer's.}
        consignor: {type: string}
        metadata: {$ref: "#/components/schemas/NamedValues"}
        quantity: {type: integer, format: int32, description: "If the lot is priced by the piece. The amounts are for all of them."}
    Adjustment:
      type: object
      allOf: [{$ref: "#/components/schemas/Amounts"}]
      required: [id, buyer, paddle, at, by]
      unevaluatedProperties: false
      properties:
        outcome: {enum: [cancelled], description: Left out if there is a buyer.}
        id: {type: string}
        buyer: {type: [string, "null"]}
        paddle: {type: [integer, "null"], format: int64}
        at: {$ref: "#/components/schemas/Time"}
        by: {type: string}
        reason: {type: string}
        platform: {type: string}
        premium_stated: {type: boolean, description: "Whether staff stated the premium, in place of what the terms give. Left out of a cancellation, and of an adjustment from before 0.6.0 or from a recovery."}
        tax_stated: {type: boolean, description: Likewise for the tax.}
    Adjust:
      type: object
      description: >-
        Naming a buyer or a hammer price works out afresh whichever of the premium and the tax is not given.
        Otherwise a premium alone gets the tax that follows from it, and a tax alone leaves the premium as it is.
      additionalProperties: false
      properties:
        outcome: {enum: [sold, cancelled], description: "cancelled takes no buyer and no amounts. To sell a passed or cancelled lot, give a buyer and a hammer price."}
        bidder: {$ref: "#/components/schemas/Id"}
        paddle: {type: integer, format: int64}
        hammer: {$ref: "#/components/schemas/Money"}
        premium: {type: integer, format: int64, minimum: 0, description: "In place of the premium that the terms would charge, and not of other charges. At most the hammer price."}
        tax: {type: integer, format: int64, minimum: 0, description: In place of what the terms would charge. At most the hammer price plus the premium.}
        charged_in: {type: string, description: "After accounts_unknown: the one of that problem's accounts that has the lot's charge."}
        reason: {type: string}
    Invoice:
      type: object
      required: [sale, currency, buyer, lines, totals]
      additionalProperties: false
      properties:
        sale: {$ref: "#/components/schemas/Id"}
        reference: {type: string, description: "Such as spring/12. It stays with its buyer, whatever becomes of their paddle."}
        currency: {type: string}
        buyer: {$ref: "#/components/schemas/Registration"}
        lines: {type: array, items: {$ref: "#/components/schemas/InvoiceLine"}}
        totals: {$ref: "#/components/schemas/Totals"}
    InvoiceLine:
      type: object
      allOf: [{$ref: "#/components/schemas/Amounts"}]
      required: [lot, title, settlement, status, closed_at, adjusted]
      unevaluatedProperties: false
      properties:
        lot: {$ref: "#/components/schemas/Id"}
        title: {type: string}
        settlement: {type: string}
        status: {enum: [pending, settled]}
        closed_at: {$ref: "#/components/schemas/Time"}
        adjusted: {type: boolean}
        number: {type: string, description: "The lot number to show the buyer, if it is not the id."}
        quantity: {type: integer, format: int32, description: "If the lot is priced by the piece. The amounts are for all of them."}
        paddle: {type: integer, format: int32, description: "The platform's paddle that won the lot, if results have since named its buyer."}
    Register:
      type: object
      additionalProperties: false
      properties:
        name: {type: string}
        email: {type: string}
        accepts_conditions: {type: integer, format: int64, minimum: 1, description: "The version that the bidder accepts. Any but the one in force gets 409 conditions_changed."}
    Conditions:
      type: object
      required: [version, text, at]
      additionalProperties: false
      properties:
        version: {type: integer, format: int64}
        text: {type: string}
        at: {$ref: "#/components/schemas/Time"}
    NamedValues:
      type: array
      description: A lot may have 30 attributes, and 10 of metadata. A name has no colon.
      items: {type: object, required: [name, value], properties: {name: {type: string, maxLength: 60}, value: {type: string, maxLength: 500}}}
    LotChanges:
      type: object
      description: Any of a LotSpec's members. The rest stay as they are, and null clears one.
      additionalProperties: true
    AttributePage:
      type: object
      required: [attributes, next]
      properties:
        attributes:
          type: array
          items:
            type: object
            required: [name, values]
            properties:
              name: {type: string}
              values: {type: array, items: {type: object, required: [value, lots], properties: {value: {type: string}, lots: {type: integer}}}}
        next: {type: [string, "null"]}
    PublicBids:
      type: object
      required: [bids]
      properties:
        bids:
          type: array
          items:
            type: object
            required: [at, price, earlier_bids]
            properties:
              at: {type: string, format: date-time}
              price: {$ref: "#/components/schemas/Money"}
              earlier_bids: {type: boolean, description: "It stands for a whole sealed book, or for all the bids that were carried from an earlier offering."}
    FileNames:
      type: object
      required: [names]
      properties:
        names: {type: array, maxItems: 100000, items: {type: string, maxLength: 511}, examples: [[shoot/27_1.jpg, shoot/27_2.jpg]]}
    PhotographMatches:
      type: object
      required: [revision, lots, unmatched, sizes]
      properties:
        revision: {type: integer, description: Give it as based_on when you add the photographs.}
        lots:
          type: array
          items: {type: object, required: [lot, title, names], properties: {lot: {type: string}, title: {type: string}, names: {type: array, items: {type: string}}}}
        unmatched:
          type: array
          items: {type: object, required: [name, reason], properties: {name: {type: string}, reason: {type: string}}}
        sizes:
          type: array
          description: The copies to send of each file, largest first, with the most pixels that a side may have.
          items: {type: object, required: [size, pixels], properties: {size: {type: string}, pixels: {type: integer}}}
    Stored:
      type: object
      required: [stored]
      properties:
        stored: {type: boolean}
    Photographs:
      type: object
      required: [photographs]
      properties:
        photographs:
          type: array
          maxItems: 50
          items: {type: object, required: [name, sha256], properties: {name: {type: string}, sha256: {type: string}}}
    ConditionsChange:
      type: object
      required: [text]
      additionalProperties: false
      properties:
        text: {type: string, maxLength: 100000, description: Plain text. An empty one leaves no conditions in force.}
        reason: {type: string}
    Registration:
      type: object
      required: [sale, bidder, name, email, status, paddle, registered_at]
      additionalProperties: false
      properties:
        sale: {$ref: "#/components/schemas/Id"}
        bidder: {$ref: "#/components/schemas/Id"}
        name: {type: [string, "null"]}
        email: {type: [string, "null"]}
        status: {enum: [pending, approved, declined]}
        paddle: {type: [integer, "null"], format: int64}
        house_status: {enum: [approved, barred], description: "What the house says of the bidder in all its sales, if anything."}
        limit: {type: integer, format: int64}
        consignor: {type: string}
        buyer_class: {type: string}
        committed: {type: integer, format: int64, description: "Left out for a viewer, as the limit is, until all of the sale's lots have closed."}
        either_or:
          type: array
          items:
            type: object
            required: [name, buy, lots]
            additionalProperties: false
            properties:
              name: {type: string}
              buy: {type: integer, format: int32}
              lots: {type: array, items: {type: string}, description: The first offering of each.}
        accepted_conditions: {type: integer, format: int64, description: The last version of the conditions of sale that they accepted.}
        registered_at: {type: [string, "null"], format: date-time}
    BidderFields:
      type: object
      description: A field left out keeps its value. A new bidder is approved, with the next paddle.
      properties:
        name: {type: string}
        email: {type: string}
        status: {enum: [pending, approved, declined]}
        paddle: {type: integer, format: int64}
        limit: {type: integer, format: int64}
        clear_limit: {type: boolean}
        buyer_class: {type: string, description: "One of the sale's. Empty text removes it."}
        consignor: {type: string, description: "The consignor of the lots that this bidder is selling, if it is not their id. Empty text removes it."}
    BidderChange:
      type: object
      allOf: [{$ref: "#/components/schemas/BidderFields"}]
      unevaluatedProperties: false
      properties:
        clear_name: {type: boolean}
        clear_email: {type: boolean}
        create: {type: boolean, description: Refuse an id that is registered already with 409 bidder_exists.}
        reason: {type: string}
    BidderSpec:
      type: object
      allOf: [{$ref: "#/components/schemas/BidderFields"}]
      required: [bidder]
      unevaluatedProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
    BidderSpecs: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/BidderSpec"}}
    MyBid:
      type: object
      description: For a viewer, amount, lowered_from and cut_to are left out of a maximum until its lot is sold.
      required: [standing, kind, lot]
      additionalProperties: false
      properties:
        standing: {enum: [leading, outbid, won, lost, held, dropped], description: The last two are for a bidder whose only bid is or was in a sealed book.}
        held: {type: integer, format: int64, description: The bidder's maximum in the sealed book. A viewer never gets it.}
        amount: {$ref: "#/components/schemas/Money"}
        kind: {$ref: "#/components/schemas/BidKind"}
        lowered_from: {type: integer, format: int64, description: "What the amount was before staff lowered it, if they have."}
        adjusted_hammer: {type: integer, format: int64, description: "What a won lot sold for, if an adjustment has replaced its price."}
        cut_to: {type: integer, format: int64, description: "What is left of the maximum, if it has been cut or would be at the next bid."}
        cut_code: {enum: [not_approved, over_limit, own_lot]}
        dropped: {$ref: "#/components/schemas/DroppedBid"}
        lot: {$ref: "#/components/schemas/LotState"}
    PlacedBids:
      type: object
      required: [rows, accepted, refused, dry_run, ignored_columns]
      additionalProperties: false
      properties:
        rows: {type: integer, format: int64}
        accepted: {type: integer, format: int64}
        unchanged: {type: integer, format: int64, description: "Of a platform's results, how many accepted rows had been applied already."}
        refused: {type: array, items: {$ref: "#/components/schemas/RefusedBid"}}
        dry_run: {type: boolean, description: "A dry run checks each bid against the sale as it stands, and not against the file's other bids."}
        ignored_rows:
          type: array
          description: Of a platform's results, the rows that name no buyer. They do not count among the rows.
          items: {type: object, required: [row], properties: {row: {type: integer}}}
        ignored_columns: {type: array, items: {type: string}}
        ignored_sheets: {type: array, items: {type: string}}
        encoding: {type: string}
        preview: {type: array, items: {$ref: "#/components/schemas/PreviewLine"}}
    RefusedBid:
      type: object
      required: [row, lot, bidder, amount, code, detail]
      additionalProperties: false
      properties:
        row: {type: integer, format: int64}
        lot: {$ref: "#/components/schemas/Id"}
        bidder: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Money"}
        code: {type: string}
        detail: {type: string}
    BookLine:
      type: object
      allOf: [{$ref: "#/components/schemas/PublicState"}]
      unevaluatedProperties: false
      properties:
        maximum: {type: integer, format: int64, description: How far the leader can still go. Left out if a timed lot has only waiting bids.}
        sealed_bids: {type: integer, format: int64, description: "How many bids are sealed, or wait in a timed sale. In a live sale, the maximum, leader and source are then those of the highest bid."}
        calls: {type: array, items: {$ref: "#/components/schemas/Call"}}
        reserve: {$ref: "#/components/schemas/Money"}
        leader: {$ref: "#/components/schemas/Id"}
        paddle: {type: integer, format: int64}
        name: {type: string}
        source: {enum: [internet, floor, telephone, commission, platform], description: Left out once 50 other bids have followed the leading one.}
        platform: {type: string}
        either_or: {type: string}
        plus_one: {type: boolean}
    Pause:
      type: object
      additionalProperties: false
      properties:
        message: {type: string, maxLength: 200, description: Shown to everyone until the sale resumes.}
        reason: {type: string}
    Announcement:
      type: object
      required: [text]
      additionalProperties: false
      properties:
        text: {type: string, maxLength: 200, description: It is public. An empty one takes the message down.}
        to: {enum: [everyone, room, bidders], default: everyone}
        reason: {type: string}
    RunningOrder:
      type: object
      required: [version, lots]
      additionalProperties: false
      properties:
        version: {type: integer, format: int64, description: 0 if the sale runs by lot number.}
        lots: {type: array, items: {$ref: "#/components/schemas/Id"}}
    RunningOrderChange:
      type: object
      required: [lots]
      additionalProperties: false
      properties:
        lots: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/Id"}}
        version: {type: integer, format: int64, description: The one that was read. Any other gets 409 edited_meanwhile.}
        reason: {type: string}
    Call:
      type: object
      required: [lot, bidder]
      additionalProperties: false
      properties:
        lot: {$ref: "#/components/schemas/Id"}
        bidder: {$ref: "#/components/schemas/Id"}
        paddle: {type: integer, format: int64}
        name: {type: string}
        telephone: {type: string}
        caller: {type: string}
    CallBooking:
      type: object
      additionalProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
        paddle: {type: integer, format: int64}
        telephone: {type: string, maxLength: 40, description: "A bidder has one for all their calls in a sale. If left out, it stays."}
        caller: {type: string, maxLength: 60, description: "Who is to ring. If left out, it stays."}
        reason: {type: string}
    CallCancellation:
      type: object
      additionalProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
        paddle: {type: integer, format: int64}
        reason: {type: string}
    CallPage:
      type: object
      required: [lots, next]
      additionalProperties: false
      properties:
        lots: {type: array, items: {$ref: "#/components/schemas/BookLine"}}
        next: {type: [string, "null"]}
    BookPage:
      type: object
      required: [book, next]
      additionalProperties: false
      properties:
        book: {type: array, items: {$ref: "#/components/schemas/BookLine"}}
        next: {type: [string, "null"]}
    LotPage:
      type: object
      required: [lots, next]
      additionalProperties: false
      properties:
        lots: {type: array, items: {$ref: "#/components/schemas/LotEntry"}}
        next: {type: [string, "null"]}
    EventPage:
      type: object
      required: [events, next]
      additionalProperties: false
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        unconfirmed: {type: array, items: {type: integer, format: int64}, description: The sequences of events from just before a vouch that may never have been answered.}
        next: {type: [string, "null"]}
    SalePage:
      type: object
      required: [sales, next]
      additionalProperties: false
      properties:
        sales: {type: array, items: {anyOf: [{$ref: "#/components/schemas/Sale"}, {$ref: "#/components/schemas/UnavailableSale"}]}}
        incomplete: {const: true, description: "In the public list: a shard did not answer, so a sale may be missing."}
        next: {type: [string, "null"]}
    InvoicePage:
      type: object
      required: [invoices, next]
      additionalProperties: false
      properties:
        invoices: {type: array, items: {$ref: "#/components/schemas/Invoice"}}
        next: {type: [string, "null"]}
    RegistrationPage:
      type: object
      required: [bidders, next]
      additionalProperties: false
      properties:
        bidders: {type: array, items: {$ref: "#/components/schemas/Registration"}}
        next: {type: [string, "null"]}
    MyBidPage:
      type: object
      required: [bids, next]
      additionalProperties: false
      properties:
        bids: {type: array, items: {$ref: "#/components/schemas/MyBid"}}
        next: {type: [string, "null"]}
        watching:
          type: array
          description: On the first page, the numbers on the bidder's watch list, if there are any.
          items: {$ref: "#/components/schemas/Id"}
        registration:
          description: On the first page of my/bids, the caller's registration, or null if they have none. Ledger nodes of 0.6.0 leave it out.
          oneOf: [$ref: "#/components/schemas/Registration", type: "null"]
    Watch:
      type: object
      required: [lot, watching]
      additionalProperties: false
      properties:
        lot: {$ref: "#/components/schemas/Id"}
        watching: {type: boolean}
    TokenRequest:
      type: object
      description: One of bidder, platform, or staff and role. With sale, the token is for that sale alone.
      additionalProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
        staff: {$ref: "#/components/schemas/Id"}
        role: {enum: [viewer, clerk, admin]}
        platform: {type: string, description: Its code. The token is that platform's key.}
        sale: {$ref: "#/components/schemas/Id"}
        expires_in_s: {type: integer, format: int64}
    HouseSettings:
      type: object
      required: [accounts]
      additionalProperties: false
      properties:
        accounts: {$ref: "#/components/schemas/AccountsSettings"}
        reason: {type: string}
    AccountsSettings:
      type: object
      required: [url]
      additionalProperties: false
      properties:
        url: {type: string, maxLength: 2000}
        new_secret: {type: boolean, description: Replaces the secret. The old one signs beside it for 24 hours.}
        replaces: {type: string, description: A former URL whose pending charges and later adjustments are to come here.}
        skip: {type: array, maxItems: 1000, items: {type: string}, description: "With `replaces`, the ids of pending charges that the former system has booked."}
    House:
      type: object
      required: [house, revision, accounts]
      additionalProperties: false
      properties:
        house: {type: string}
        revision: {type: integer, format: int64}
        accounts:
          type: [object, "null"]
          description: Null if the house settles with the cluster's receiver.
          required: [url]
          additionalProperties: false
          properties:
            url: {type: [string, "null"], description: Null if a recovery has lost it.}
            secret: {type: string, description: Only in the answer to a PUT.}
            failure: {type: [string, "null"], description: Why settlements are not being booked.}
    WebhookSettings:
      type: object
      required: [url]
      additionalProperties: false
      properties:
        url: {type: string, maxLength: 2000}
        types: {type: array, items: {$ref: "#/components/schemas/EventType"}, description: Empty or left out for all.}
        skip: {type: array, maxItems: 100, items: {type: string}, description: The ids of events that it is not sent.}
        new_secret: {type: boolean, description: Replaces the secret. The old one signs beside it for 24 hours.}
        reason: {type: string}
    Webhook:
      type: object
      required: [id, url, types, revision]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/Id"}
        url: {type: string}
        types: {type: array, items: {$ref: "#/components/schemas/EventType"}, description: Empty or left out for all.}
        skip: {type: array, maxItems: 100, items: {type: string}, description: The ids of events that it is not sent.}
        revision: {type: integer, format: int64}
        secret: {type: string, description: Only in the answer to a PUT.}
        behind: {type: integer, format: int64, description: "About how many events, of any type, it has yet to be sent or to pass over."}
        failure: {type: [string, "null"], description: "The id of an event that is not being taken, and why."}
    WebhookPage:
      type: object
      required: [webhooks, next]
      additionalProperties: false
      properties:
        webhooks: {type: array, items: {$ref: "#/components/schemas/Webhook"}}
        next: {type: [string, "null"]}
    HouseBidderChange:
      type: object
      required: [status]
      additionalProperties: false
      properties:
        status: {enum: [approved, barred, none]}
        reason: {type: string}
        exact_id: {$ref: "#/components/schemas/ExactId"}
    ProfileFields:
      type: object
      properties:
        name: {type: [string, "null"], maxLength: 200}
        email: {type: [string, "null"], maxLength: 254}
        telephone: {type: [string, "null"], maxLength: 40}
        address: {type: [string, "null"], maxLength: 500, description: It may have several lines.}
        email_notices: {type: boolean, description: "Whether notices may be emailed. True at first. Unlike the details, it stays as it is if it is left out."}
        text_notices: {type: boolean, description: Likewise for text messages. False at first.}
    NoticeChoice:
      type: object
      required: [email_notices]
      additionalProperties: false
      properties:
        email_notices: {type: boolean}
    ProfileChange:
      type: object
      allOf: [{$ref: "#/components/schemas/ProfileFields"}]
      unevaluatedProperties: false
    Profile:
      type: object
      allOf: [{$ref: "#/components/schemas/ProfileFields"}]
      required: [name, email, telephone, address, revision]
      unevaluatedProperties: false
      properties:
        revision: {type: integer, format: int64, description: 0 until it is first saved.}
    Erasure:
      type: object
      additionalProperties: false
      properties:
        reason: {type: string}
        exact_id: {$ref: "#/components/schemas/ExactId"}
    ExactId:
      type: boolean
      description: The spaces around the person's id are part of it. Without this, such an id gets 400.
    HouseBidder:
      type: object
      required: [bidder, status, revision, at, by]
      additionalProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
        status: {enum: [approved, barred, none]}
        erased_at: {$ref: "#/components/schemas/Time"}
        revision: {type: integer, format: int64}
        at: {$ref: "#/components/schemas/Time"}
        by: {type: string}
        reason: {type: string}
    HouseBidderPage:
      type: object
      required: [bidders, next]
      additionalProperties: false
      properties:
        bidders: {type: array, items: {$ref: "#/components/schemas/HouseBidder"}}
        next: {type: [string, "null"]}
    HouseChange:
      type: object
      required: [type, revision, at, by]
      additionalProperties: false
      properties:
        type: {enum: [bidder_changed, bidder_erased, accounts_changed, webhook_changed, webhook_deleted, retention_changed]}
        sales_days: {type: [integer, "null"]}
        bidder_details_days: {type: [integer, "null"]}
        webhook: {$ref: "#/components/schemas/Id"}
        bidder: {$ref: "#/components/schemas/Id"}
        status: {enum: [approved, barred, none]}
        revision: {type: integer, format: int64}
        at: {$ref: "#/components/schemas/Time"}
        by: {type: string}
        reason: {type: string}
    Home:
      type: object
      required: [regions, survives]
      additionalProperties: false
      properties:
        regions: {type: array, items: {type: string}}
        survives: {type: [string, "null"], enum: [zone, region, null]}
    HouseChangePage:
      type: object
      required: [changes, next]
      additionalProperties: false
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/HouseChange"}}
        next: {type: [string, "null"]}
    RevocationRequest:
      type: object
      description: One of bidder, staff, platform and everyone, in the caller's house.
      additionalProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
        staff: {$ref: "#/components/schemas/Id"}
        platform: {type: string}
        everyone: {type: boolean, description: "If true, ends all the house's tokens and links so far, the caller's too, and clears its earlier revocations of staff."}
        forget_bidders: {type: boolean, description: "With everyone, clears those of bidders too. A revoked bidder whose provider sends no iat can then sign in again."}
        exact_id: {$ref: "#/components/schemas/ExactId"}
    Revocation:
      type: object
      required: [at]
      additionalProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
        staff: {$ref: "#/components/schemas/Id"}
        platform: {type: string}
        everyone: {type: boolean, description: "True, in place of bidder and staff, if it ended all the house's tokens."}
        by: {type: string, description: "Absent if a gateway recorded it by itself."}
        at: {$ref: "#/components/schemas/Time"}
    RevocationPage:
      type: object
      required: [revocations, next]
      additionalProperties: false
      properties:
        revocations: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
        next: {type: [string, "null"]}
    SessionRequest:
      type: object
      description: With a sale, the session is for that sale alone.
      additionalProperties: false
      properties:
        sale: {$ref: "#/components/schemas/Id"}
    GuestRequest:
      type: object
      required: [sale]
      additionalProperties: false
      properties:
        sale: {enum: [demo, demo-live]}
    Token:
      type: object
      required: [token]
      additionalProperties: false
      properties:
        token: {type: string}
    InvitationRequest:
      type: object
      required: [staff, role]
      additionalProperties: false
      properties:
        staff: {$ref: "#/components/schemas/Id"}
        role: {enum: [viewer, clerk, admin]}
    Invitation:
      type: object
      required: [invitation]
      additionalProperties: false
      properties:
        invitation: {type: string}
    UseInvitation:
      type: object
      required: [invitation, device]
      additionalProperties: false
      properties:
        invitation: {type: string}
        device: {type: string, description: A random id that the caller repeats in any retry.}
    LinkRequest:
      type: object
      required: [bidder]
      additionalProperties: false
      properties:
        bidder: {$ref: "#/components/schemas/Id"}
        expires_in_s: {type: integer, format: int64}
    Link:
      type: object
      required: [link]
      additionalProperties: false
      properties:
        link: {type: string}
    SignIn:
      type: object
      required: [link, device]
      additionalProperties: false
      properties:
        link: {type: string}
        device: {type: string, description: "Random, secret, and the same in each retry."}
    SignedIn:
      type: object
      required: [token]
      additionalProperties: false
      properties:
        token: {type: string}
        name: {type: string, description: As the provider gives it.}
        email: {type: string, description: "As the provider gives it, perhaps unverified, or where the link was sent."}
    Origin: {type: string, description: "That of the page, such as https://bid.example.com. It must be the house's url or a peer."}
    EmailedLinkRequest:
      type: object
      required: [origin, email]
      additionalProperties: false
      properties:
        origin: {$ref: "#/components/schemas/Origin"}
        email: {type: string, maxLength: 254}
        lot: {$ref: "#/components/schemas/Id"}
    EmailedLink:
      type: object
      required: [expires_in_s]
      additionalProperties: false
      properties:
        expires_in_s: {type: integer, format: int64}
    BeginSignIn:
      type: object
      required: [origin, device]
      additionalProperties: false
      properties:
        origin: {$ref: "#/components/schemas/Origin"}
        device: {type: string, minLength: 32, maxLength: 128, description: "Random, secret, and new for each attempt."}
        afresh: {type: boolean, description: "The provider must ask who it is, even if it remembers someone."}
    SignInAddress:
      type: object
      required: [url]
      additionalProperties: false
      properties:
        url: {type: string}
    FinishSignIn:
      type: object
      required: [origin, device, state, code]
      additionalProperties: false
      properties:
        origin: {$ref: "#/components/schemas/Origin"}
        device: {type: string, description: As when it was begun.}
        state: {type: string}
        code: {type: string}
    HouseSignIn:
      type: object
      required: [house, method, staff]
      additionalProperties: false
      properties:
        house: {type: string}
        method: {enum: [provider, email]}
        staff: {type: boolean, description: Whether staff can sign in that way too.}
    Me:
      type: object
      required: [house, name, role, sale, expires_at]
      additionalProperties: false
      properties:
        from_provider: {type: boolean, description: Present only for an identity provider's token.}
        house: {type: string}
        name: {type: string}
        role: {enum: [bidder, platform, viewer, clerk, admin]}
        sale: {type: [string, "null"]}
        expires_at: {$ref: "#/components/schemas/Time"}
    Owner:
      type: object
      required: [node, cell, fencing_token, replicas, shard]
      additionalProperties: false
      properties:
        node: {type: string}
        cell: {type: [string, "null"]}
        fencing_token: {type: integer, format: int64}
        replicas: {type: array, items: {type: string}}
        shard: {type: integer, format: int64}
    Cluster:
      type: object
      required: [nodes, shards]
      additionalProperties: false
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
    Node:
      type: object
      required: [name, zone, cell, up, caught_up, draining, replicas, owned]
      additionalProperties: false
      properties:
        name: {type: string}
        zone: {type: [string, "null"]}
        cell: {type: [string, "null"]}
        up: {type: boolean}
        caught_up: {type: boolean}
        draining: {type: boolean}
        replicas: {type: integer, format: int64}
        owned: {type: integer, format: int64}
    Shard:
      type: object
      description: The counts of sales and lots are given only if all its sales are the caller's house's.
      required: [shard, cell, owner, fencing_token, replicas, behind, lag]
      additionalProperties: false
      properties:
        shard: {type: integer, format: int64}
        cell: {type: [string, "null"]}
        owner: {type: [string, "null"]}
        fencing_token: {type: integer, format: int64}
        replicas: {type: array, items: {type: string}}
        behind: {type: array, items: {type: string}}
        lag: {type: integer, format: int64}
        sales: {type: integer, format: int64}
        open_lots: {type: integer, format: int64}
        unsettled_lots: {type: integer, format: int64}
    Gateways:
      type: object
      required: [gateways, demo]
      additionalProperties: false
      properties:
        gateways: {type: array, items: {type: string}}
        weights: {type: array, items: {type: integer, format: int64}, description: "For each gateway, its share of new clients. If absent, all are equal."}
        broadcasters: {type: array, items: {type: string}, description: "Addresses that serve only the stream, to a client that heeds its `bidding` message. Try them in order, and ask afresh for each client."}
        peers: {type: array, items: {type: string}, description: "With `weights`, the gateways of `--peer`, which are the last to try."}
        demo: {type: boolean}
        sign_in: {type: array, items: {$ref: "#/components/schemas/HouseSignIn"}, description: "The houses to which anyone may sign in, if any."}
        server_time: {type: string, format: date-time, description: Absent while the gateway hears no ledger.}
    Health:
      type: object
      required: [gateway]
      additionalProperties: false
      properties:
        gateway: {type: string}
