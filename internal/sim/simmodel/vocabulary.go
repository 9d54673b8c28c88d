package simmodel

import (
	"fmt"
	"strings"
)

const (
	openers      = "The This That One Each Our Their Another No Its Any Every Her His Your Neither"
	determiners  = "the the the a this that one each our their no its any her his every"
	conjunctions = "and but while since although because so yet as when after before unless once until though"
	prepositions = "of in on at for with from by near under behind above beside within against without inside around over into across past along below"
	adverbs      = "also only never still later then first partly fully clearly likely rarely again once now thus already largely jointly duly briefly plainly mostly soon"
	adjectives   = `prior recent rear front left right upper lower main minor major wet dry bent burnt cracked torn worn loose new old used
		signed dated stated final first second third whole partial sudden slow hidden visible local rental spare inner outer metal glass wooden
		steel vinyl copper paid unpaid open closed late early valid void fair full net gross total daily annual usual normal heavy light deep
		broken missing stolen flooded frozen rusted dented leaking sealed listed quoted billed insured covered amended revised written verbal`
	nouns = `claim loss policy report invoice receipt estimate photo file note form record letter quote bill ledger log survey statement
		driver owner tenant agent witness officer vendor dealer roofer plumber builder adjuster insurer claimant lender broker clerk
		roof wall floor door window fence gate deck porch attic garage shed cellar kitchen stair ceiling gutter chimney siding tile carpet
		bumper hood fender axle wheel tire mirror panel frame engine trunk lamp grille brake sensor seat pump valve pipe drain tank boiler
		heater wire meter vent duct beam joist slab sink oven dryer sofa desk laptop camera truck van trailer sedan road lane curb ramp
		storm hail wind rain flood fire smoke frost leak mold theft impact crash dent crack stain scratch gap surge spill damage repair
		cost price value rate fee tax limit term clause rider notice date period review audit visit test part labor paint trim cause`
	verbs = `shows lists notes cites names covers omits states matches exceeds supports confirms reduces raises includes excludes describes
		predates follows affects limits records reports values prices replaces repairs explains suggests implies disputes verifies
		mentions requires allows denies offsets adds splits ties links dates places puts leaves meets lacks needs fits cuts keeps
		showed listed noted cited named covered omitted stated matched struck damaged reached blocked caused delayed altered`
)

// newWordClasses returns the word class of each symbol of sentencePatterns.
// Amounts, dates, identifiers and surnames raise the entropy to that of a real model's prose, which
// the rationale codec compresses 2.8 to 1.
func newWordClasses() map[string]wordClass {
	var random stream
	var amounts, dates, identifiers, suffixes, cents, nameStarts, nameEnds []string
	for range maxClassSize {
		amounts = append(amounts, strings.TrimSuffix(formatDollars(int64(random.drawIndex(3000))*100), ".00"))
		cents = append(cents, fmt.Sprintf(".%02d", random.drawIndex(100)))
		nameStarts = append(nameStarts, drawSyllable(&random, "BCDFGHKLMNPRSTVW"))
		nameEnds = append(nameEnds, drawSyllable(&random, "bcdfghklmnprstvw"))
		dates = append(dates, firstLossDate.AddDate(0, 0, random.drawIndex(365)).Format("on Jan 2"))
		identifiers = append(identifiers, fmt.Sprintf("%c-%d", 'A'+random.drawIndex(26), random.drawIndex(100)))
		suffixes = append(suffixes, fmt.Sprintf("%03d", random.drawIndex(1000)))
	}
	return map[string]wordClass{
		"O": newWordClass("", strings.Fields(openers)),
		"d": newWordClass(" ", strings.Fields(determiners)),
		"c": newWordClass(", ", strings.Fields(conjunctions)),
		"p": newWordClass(" ", strings.Fields(prepositions)),
		"m": newWordClass(" ", strings.Fields(adverbs)),
		"a": newWordClass(" ", strings.Fields(adjectives)),
		"n": newWordClass(" ", strings.Fields(nouns)),
		"v": newWordClass(" ", strings.Fields(verbs)),
		"$": newWordClass(" ", amounts),
		"@": newWordClass(" ", dates),
		"#": newWordClass(" ", identifiers),
		"9": newWordClass("", suffixes),
		"0": newWordClass("", cents),
		"x": newWordClass("", strings.Split("ABCDEFGHJKLMNPRSTUVWXYZ0123456789", "")),
		"N": newWordClass(" ", nameStarts),
		"e": newWordClass("", nameEnds),
		".": newWordClass("", []string{". "}),
	}
}

func drawSyllable(random *stream, firstLetters string) string {
	return string([]byte{drawElement(random, []byte(firstLetters)), drawElement(random, []byte("aeiou")), drawElement(random, []byte("dklmnrst"))})
}
