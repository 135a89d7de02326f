<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>auction</artifactId>
  <description>The auction rules, as one deterministic state machine</description>

  <dependencies>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>ports</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
