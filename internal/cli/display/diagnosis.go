package display

import (
	"fmt"
	"io"
	"strings"

	"github.com/lorvane/quorate/client"
)

// WriteDiagnosis writes the nodes of one committee, each of their distinct problems once, and the next step.
func WriteDiagnosis(output io.Writer, report client.Diagnosis) error {
	table := newTable(output)
	fmt.Fprintf(table, "committee %d is %s\n\nREPLICA\tSTATE\tRECORDS\tGENERATION\n", report.Committee, map[bool]string{true: "serving", false: "not serving"}[report.IsServing])
	var problems []string
	replicasByProblem := map[string][]int{}
	for _, node := range report.Nodes {
		if node.State == "unreachable" || node.State == "rejecting" {
			fmt.Fprintf(table, "%d\t%s\t-\t-\n", node.Replica, node.State)
		} else {
			fmt.Fprintf(table, "%d\t%s\t%d\t%d\n", node.Replica, node.State, node.LogSize, node.Generation)
		}
		if node.Problem != "" && replicasByProblem[node.Problem] == nil {
			problems = append(problems, node.Problem)
		}
		replicasByProblem[node.Problem] = append(replicasByProblem[node.Problem], node.Replica)
	}
	fmt.Fprintln(table)
	for _, problem := range problems {
		fmt.Fprintf(table, "replicas %v: %s\n", replicasByProblem[problem], escapeText(trimDiagnoseReferral(problem)))
	}
	fmt.Fprintf(table, "next step: %s\n", report.NextStep)
	return table.Flush()
}

// trimDiagnoseReferral removes the last clause of problem if that refers the operator to quorate admin diagnose.
func trimDiagnoseReferral(problem string) string {
	if index := strings.LastIndex(problem, "; "); index >= 0 && strings.Contains(problem[index:], "`quorate admin diagnose`") {
		return problem[:index]
	}
	return problem
}
