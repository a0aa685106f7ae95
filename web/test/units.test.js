import assert from "node:assert/strict";
import { test } from "node:test";

import { Unit, describeMarket, formatTime } from "../units.js";

const listing = {
  base_asset: 1,
  quote_asset: 0,
  base_atoms_per_lot: "1000",
  quote_atoms_per_tick_lot: "5",
};
const { tick, lot } = describeMarket(listing, [{ decimals: 6 }, { decimals: 6 }]);

test("equal decimals give equal ticks", () => {
  for (const price of ["25.2", "25.20", " 025.2000000 "]) {
    assert.equal(tick.parseCount("price", price), 5040n);
  }
  assert.equal(tick.formatCount("5040"), "25.200");
  assert.equal(lot.parseCount("size", ".5"), 500n);
});

test("an amount of 2^53 + 1 keeps every digit", () => {
  const atom = Unit.forAsset({ decimals: 6 });
  assert.equal(atom.formatCount("9007199254740993"), "9007199254.740993");
  assert.equal(atom.parseCount("amount", "9007199254.740993"), 2n ** 53n + 1n);
});

test("a value is refused instead of rounded or wrapped", () => {
  assert.throws(() => tick.parseCount("price", "25.201"), /not a multiple of 0.005/);
  assert.throws(() => lot.parseCount("size", "18446744073709551.616"), /too large/);
  for (const price of ["", ".", "-1", "1e3", "1,2,3", "1,000.5", "1.2.3", "0x10"]) {
    assert.throws(() => tick.parseCount("price", price), /not a decimal number/);
  }
});

test("a comma is a decimal separator, unless it may group thousands", () => {
  const counts = ["95,5", "0,125", "95,1250", "1234,125"].map((it) => tick.parseCount("price", it));
  assert.deepEqual(counts, [19_100n, 25n, 19_025n, 246_825n]);
  assert.throws(() => tick.parseCount("price", "1,250"), /ambiguous; enter 1250 or 1,2500/);
});

test("a small amount keeps its last digit", () => {
  const atom = Unit.forAsset({ decimals: 6 });
  const texts = [900, 1, 1_500_000, 100_000_000, 0].map((atoms) => atom.formatTrimmed(atoms, 3));
  assert.deepEqual(texts, ["0.0009", "0.000001", "1.500", "100.000", "0.000"]);
  assert.equal(Unit.forAsset({ decimals: 0 }).formatTrimmed(1000, 3), "1000");
  assert.equal(Unit.forAsset({ decimals: 18 }).formatCount(1), "0.000000000000000001");
  assert.equal(new Unit(1n, 3n * 10n ** 13n).formatCount(1), "0.0000000000000333333333333");
});

test("a time shows its date unless it is today", () => {
  assert.match(formatTime(String(Date.now() * 1000 - 172_800e6)), /^\d\d\/\d\d\/\d{4}, /);
});
