//! The reference matcher's model of one market's reference price. It shares no code with the engine.

use bexley_types::*;

#[derive(Clone, Default)]
pub struct ReferencePrice {
    pub price_ticks: Option<u64>,
    provisional_until: Timestamp,
    /// Those of the current second's `ioc` orders that count as a pull.
    pub unfilled_sides: Vec<Side>,
}

impl ReferencePrice {
    pub fn set_stated_price(&mut self, price_ticks: u64) {
        (self.price_ticks, self.provisional_until) = (Some(price_ticks), Timestamp(0));
    }

    pub fn get_firm_price(&self, log_time: Timestamp) -> Option<u64> {
        self.price_ticks.filter(|_| log_time >= self.provisional_until)
    }

    /// Does nothing if the market has a price.
    pub fn seed_price(&mut self, price_ticks: u64, log_time: Timestamp) {
        if self.price_ticks.is_none() {
            self.price_ticks = Some(price_ticks);
            self.provisional_until = log_time.add_us(60 * SECOND_US);
        }
    }

    pub fn record_remainder(&mut self, terms: &NewOrder) {
        let is_past_reference = self.price_ticks.is_some_and(|price_ticks| match terms.side {
            Side::Buy => terms.price_ticks > price_ticks,
            Side::Sell => terms.price_ticks < price_ticks,
        });
        self.unfilled_sides.extend(is_past_reference.then_some(terms.side));
    }

    /// `limits` have a band for trading keys only.
    pub fn advance_second(
        &mut self,
        [bid, ask]: [Option<u64>; 2],
        limits: &MarketLimits,
        log_time: Timestamp,
    ) {
        let unfilled_sides = std::mem::take(&mut self.unfilled_sides);
        let band_ppm = limits.trading_key_band_ppm.unwrap();
        if let Some((bid, ask)) = bid.zip(ask)
            && ask <= compute_band_edge(bid, band_ppm, Side::Buy)
            && (self.price_ticks.is_none() || log_time < self.provisional_until)
        {
            self.seed_price(0, log_time);
            self.price_ticks = Some((bid + ask) / 2);
            return;
        }
        let Some(price_ticks) = self.price_ticks else { return };
        let compute_edges =
            |ppm| [Side::Sell, Side::Buy].map(|side| compute_band_edge(price_ticks, ppm, side));
        let [low_edge, high_edge] = compute_edges(band_ppm);
        let resting = bid.filter(|bid| *bid > price_ticks).or(ask.filter(|ask| *ask < price_ticks));
        let low_bid = bid.filter(|bid| *bid < low_edge && unfilled_sides.contains(&Side::Sell));
        let high_ask = ask.filter(|ask| *ask > high_edge && unfilled_sides.contains(&Side::Buy));
        let target_ticks = resting.or(low_bid.xor(high_ask)).unwrap_or(price_ticks);
        let [min_ticks, max_ticks] = compute_edges(limits.drift_ppm_per_second);
        self.price_ticks = Some(target_ticks.clamp(min_ticks, max_ticks));
    }
}
